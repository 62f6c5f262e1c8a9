package dev.piecewise.store.admin.http;

record Response(int code, String contentType, String body) {
  static Response text(int code, String line) {
    return new Response(code, "text/plain; charset=utf-8", line + "\n");
  }
}
