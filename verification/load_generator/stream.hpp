// A non-blocking TCP client stream with optional TLS, and HTTP/1.1 response framing.
#pragma once

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <strings.h>
#include <unistd.h>

#include <string_view>

#include "plan.hpp"
#include "record.hpp"

enum class Progress { COMPLETE, PENDING, FAILED };

class Stream {
 public:
  int descriptor = -1;

  // The server certificate is not verified: test regions use self-signed ones.
  bool start_connect(const ReplicaPlan& replica) {
    static SSL_CTX* context = SSL_CTX_new(TLS_client_method());
    descriptor = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
    if (descriptor < 0) exit_with_errno("socket");
    int enabled = 1;
    setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof enabled);
    if (replica.uses_tls) {
      tls = SSL_new(context);
      SSL_set_fd(tls, descriptor);
      SSL_set_read_ahead(tls, 1);
    }
    sockaddr_in address = {AF_INET, htons(replica.port), {inet_addr(replica.address.c_str())}, {}};
    return connect(descriptor, reinterpret_cast<sockaddr*>(&address), sizeof address) == 0 ||
           errno == EINPROGRESS;
  }

  Progress continue_handshake() {
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error, &size);
    if (error) return Progress::FAILED;
    int result = tls ? SSL_connect(tls) : 1;
    if (result == 1) return Progress::COMPLETE;
    return would_block(result) ? Progress::PENDING : Progress::FAILED;
  }

  // One request is outstanding at a time, so `data` always fits the socket's send buffer.
  bool send_data(std::string_view data) {
    ssize_t count = tls ? SSL_write(tls, data.data(), data.size())
                        : send(descriptor, data.data(), data.size(), 0);
    return count == static_cast<ssize_t>(data.size());
  }

  // Appends the available bytes to `buffer`. Returns false once the stream has ended.
  bool receive_data(std::string& buffer) {
    static char chunk[65536];
    do {
      int count =
          tls ? SSL_read(tls, chunk, sizeof chunk) : recv(descriptor, chunk, sizeof chunk, 0);
      if (count <= 0) return would_block(count);
      buffer.append(chunk, count);
    } while (tls && SSL_has_pending(tls));
    return true;
  }

  void close_socket() {
    SSL_free(tls);
    ERR_clear_error();
    close(descriptor);
    tls = nullptr;
    descriptor = -1;
  }

 private:
  bool would_block(int result) {
    return tls ? SSL_get_error(tls, result) == SSL_ERROR_WANT_READ : result < 0 && errno == EAGAIN;
  }

  SSL* tls = nullptr;
};

struct Response {
  uint16_t status = 0;
  bool closes_connection = false;
  std::string_view body;
};

// Fails unless `buffer` is a prefix of exactly one response with a Content-Length header.
inline Progress parse_response(const std::string& buffer, Response& response) {
  size_t header_end = buffer.find("\r\n\r\n");
  if (header_end == std::string::npos) return Progress::PENDING;
  if (!buffer.starts_with("HTTP/1.1 ")) return Progress::FAILED;
  response.status = std::atoi(&buffer[9]);
  long content_length = -1;
  for (size_t end = buffer.find("\r\n"); end < header_end; end = buffer.find("\r\n", end + 2)) {
    const char* line = &buffer[end + 2];
    if (!strncasecmp(line, "content-length:", 15)) content_length = std::atol(line + 15);
    if (!strncasecmp(line, "connection: close", 17)) response.closes_connection = true;
  }
  response.body = std::string_view(buffer).substr(header_end + 4);
  if (response.status < 100 || std::ssize(response.body) > content_length) return Progress::FAILED;
  return std::ssize(response.body) == content_length ? Progress::COMPLETE : Progress::PENDING;
}
