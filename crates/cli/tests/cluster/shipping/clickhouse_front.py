"""Serves the part of ClickHouse's HTTP interface that crosstap uses, on chdb, which is the real engine.

    clickhouse_front.py FOLDER PORT [PEM]

It prints its port once it listens. With a file that holds a key and a certificate it speaks TLS.
If PASSWORD is set, requests must bring it. INSERTS says how often each insert arrives. FOLDER/profile may hold
the user's settings, as in a URL, and FOLDER/denied a pattern for the statements that the user has no right to.
FOLDER/rewrites may hold lines of a text, a tab and what to put in its place in each statement.
"""

import os
import re
import ssl
import sys
import tempfile
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import chdb

FOLDER = sys.argv[1]
DATABASE = f"{FOLDER}/database"
PROFILE = Path(FOLDER, "profile")
DENIED = Path(FOLDER, "denied")
REWRITES = Path(FOLDER, "rewrites")


def run(sql: str, output_format: str, settings: dict[str, str]) -> bytes:
    if DENIED.exists() and (denied := re.search(DENIED.read_text() or "(?!)", sql)):
        raise RuntimeError(
            f"Code: 497. Not enough privileges for {denied[0]}. (ACCESS_DENIED)"
        )
    for line in REWRITES.read_text().splitlines() if REWRITES.exists() else []:
        text, replacement = line.split("\t")
        sql = sql.replace(text, replacement)
    connection = chdb.connect(DATABASE)
    try:
        profile = parse_qsl(PROFILE.read_text()) if PROFILE.exists() else []
        for name, value in [*profile, *settings.items()]:
            connection.query(f"SET {name} = $${value}$$")
        return connection.query(sql, output_format).bytes()
    finally:
        connection.close()


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self) -> None:
        try:
            status, answer = 200, self.answer(self.body())
        except RuntimeError as error:
            status, answer = 500, str(error).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    def body(self) -> bytes:
        """A body that is cut short goes to the engine as it is."""
        if length := self.headers["Content-Length"]:
            return self.rfile.read(int(length))
        chunks = []
        while size := int(self.rfile.readline().strip() or b"0", 16):
            chunks.append(self.rfile.read(size))
            self.rfile.readline()
        self.rfile.readline()
        return b"".join(chunks)

    def answer(self, body: bytes) -> bytes:
        if self.headers["X-ClickHouse-Key"] != os.environ.get("PASSWORD"):
            raise RuntimeError("Code: 516. Wrong password. (AUTHENTICATION_FAILED)")
        settings = dict(parse_qsl(urlsplit(self.path).query, keep_blank_values=True))
        output_format = settings.pop("default_format", "TabSeparated")
        if "query" not in settings:
            return run(body.decode(), output_format, settings)
        suffix = {None: "", "zstd": ".zst"}[self.headers["Content-Encoding"]]
        with tempfile.NamedTemporaryFile(dir=FOLDER, suffix=suffix) as data:
            data.write(body)
            data.flush()
            source = f" FROM INFILE '{data.name}'"
            sql = re.sub(r"(?= FORMAT \w+$)", source, settings.pop("query"))
            for _ in range(1, int(os.environ.get("INSERTS", "1"))):
                run(sql, output_format, settings)
            return run(sql, output_format, settings)

    def log_message(self, format: str, *arguments: object) -> None:
        pass


class Server(ThreadingHTTPServer):
    def handle_error(self, request: object, client_address: object) -> None:
        """Clients are killed on purpose."""
        if not isinstance(sys.exception(), OSError):
            super().handle_error(request, client_address)


def main() -> None:
    # The engine runs for as long as it has a connection.
    engine = chdb.connect(DATABASE)
    server = Server(("127.0.0.1", int(sys.argv[2])), Handler)
    for pem in sys.argv[3:]:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(pem)
        server.socket = tls.wrap_socket(server.socket, server_side=True)
    print(server.server_port, flush=True)
    server.serve_forever()
    engine.close()


if __name__ == "__main__":
    main()
