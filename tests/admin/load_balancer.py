"""A TCP load balancer on its own loopback address."""

import contextlib
import itertools
import select
import socket
import socketserver
import threading

PUBLIC_HOST = "127.0.0.2"
CONNECT_TIMEOUT_S = 2.0


class _Relay(socketserver.BaseRequestHandler):
    def handle(self):
        address = self.server.choose_backend()
        with contextlib.suppress(OSError), socket.create_connection(address, CONNECT_TIMEOUT_S) as backend:
            while data := (source := select.select([self.request, backend], [], [])[0][0]).recv(65_536):
                (backend if source is self.request else self.request).sendall(data)
                self.server.relayed_byte_count += len(data)


class LoadBalancer(socketserver.ThreadingTCPServer):
    """Round robin without health checks. Each of `configs` has a `host` and a `port`."""

    daemon_threads = True

    def __init__(self, configs):
        super().__init__((PUBLIC_HOST, 0), _Relay)
        self.url = f"https://{PUBLIC_HOST}:{self.server_address[1]}"
        self.relayed_byte_count = 0
        self.choose_backend = itertools.cycle([(each.host, each.port) for each in configs]).__next__

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()
