"""Requests to real replicas over TLS."""

import contextlib
import http.client
import ssl
from urllib.parse import urlsplit

from fedbandit.admin.deployment import DeploymentOptions, create_deployment
from tests.coordinator.harness import CATALOGUE, StoreApi
from tests.waiting import wait_until

TIMEOUT_S = 90


def create_test_deployment(directory, replica_count=1, store_count=40, **options):
    options = {"catalogue": CATALOGUE, "upload_interval_s": 0, "worker_count": 1} | options
    stores = {f"store-{index}": f"segment-{index % 2}" for index in range(store_count)}
    return create_deployment(directory, DeploymentOptions(replica_count=replica_count, **options), stores)


class ReplicaClient(StoreApi):
    def __init__(self, deployment, replica_index=0):
        self.deployment = deployment
        self._address = urlsplit(deployment.admin_config.replica_urls[replica_index]).netloc
        self._context = ssl.create_default_context(cadata=deployment.admin_config.ca_certificate)

    def connect(self):
        return contextlib.closing(http.client.HTTPSConnection(self._address, timeout=TIMEOUT_S, context=self._context))

    def get_headers(self, store_id):
        return {"Authorization": f"Bearer {self.deployment.store_configs[store_id].token}"}

    def send(self, method, path, body, headers):
        """Repeat the request until the replica is available."""

        def send_once():
            with contextlib.suppress(OSError, http.client.HTTPException), self.connect() as connection:
                connection.request(method, path, body, headers)
                response = connection.getresponse()
                return response.status != 503 and (response.status, response.read())

        return wait_until(send_once)

    def post(self, path, store_id, body):
        return self.send("POST", path, body, self.get_headers(store_id))
