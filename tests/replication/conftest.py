import shutil
from contextlib import ExitStack, closing

import pytest

from tests.replication.cluster import MAX_INLINE_BUCKET_BYTES, Cluster


@pytest.fixture
def create_cluster(tmp_path):
    """Return a function that starts a cluster whose replicas all serve a few acknowledged records."""
    with ExitStack() as stack:
        stack.callback(shutil.rmtree, tmp_path)

        def create(member_count, **settings):
            cluster = stack.enter_context(closing(Cluster(tmp_path, member_count, **settings)))
            cluster.initialize()
            cluster.start(*cluster.members)
            cluster.append_padding("a", 1, MAX_INLINE_BUCKET_BYTES)
            cluster.append("a", 3)
            cluster.assert_acknowledged_records()
            return cluster

        yield create
