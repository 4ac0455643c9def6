"""Servers that stand in for a bucket and for a provider of tokens. They listen on the loopback of an act's own namespace."""
import http.server
import threading
import urllib.parse
import zlib


def serve(answer):
    """Returns the URL of a server for which answer(request, body) gives the status, the body and the headers."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def respond(self):
            status, body, headers = answer(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))
            self.send_response(status)
            for name, value in (headers | {"Content-Length": len(body)}).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body * (self.command != "HEAD"))

        do_GET = do_HEAD = do_PUT = do_DELETE = respond

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


class Bucket:
    """As much of S3 as a backup needs."""

    def __init__(self):
        self.objects, self.hides_backups = {}, False
        self.url = serve(self.answer)

    def answer(self, request, body):
        url = urllib.parse.urlsplit(request.path)
        key = urllib.parse.unquote(url.path).removeprefix("/bucket").lstrip("/")
        if not key:
            return self.listing(dict(urllib.parse.parse_qsl(url.query)).get("prefix", ""))
        if request.command == "DELETE":
            self.objects.pop(key, None)
            return 204, b"", {}
        if request.command == "PUT":
            if request.headers["If-None-Match"] and key in self.objects:
                return 412, b"<Error><Code>PreconditionFailed</Code></Error>", {}
            self.objects[key] = body
        if (data := self.objects.get(key)) is None:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        headers = {"ETag": f'"{zlib.crc32(data)}"'}
        if span := request.headers["Range"]:
            first, last = (int(n or len(data)) for n in span.removeprefix("bytes=").split("-"))
            part = data[first:last + 1]
            return 206, part, headers | {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(data)}"}
        return 200, data * (request.command != "PUT"), headers

    def listing(self, prefix):
        if self.hides_backups and prefix.endswith("/backups/"):
            return 200, b"", {}
        items = "".join(f"<Contents><Key>{key}</Key><Size>{len(data)}</Size></Contents>"
                        for key, data in sorted(self.objects.items()) if key.startswith(prefix))
        return 200, f"<ListBucketResult><Name>bucket</Name><Prefix>{prefix}</Prefix><IsTruncated>false</IsTruncated>{items}</ListBucketResult>".encode(), {}
