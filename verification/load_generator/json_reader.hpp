// A strict pull parser for JSON that allocates nothing. Escapes in strings are not decoded.
#pragma once

#include <algorithm>
#include <charconv>
#include <string_view>

struct JsonError {};

class JsonReader {
 public:
  explicit JsonReader(std::string_view text) : cursor(text.data()), end(cursor + text.size()) {}

  char peek_character() {
    while (cursor < end && (*cursor == ' ' || *cursor == '\n' || *cursor == '\r' || *cursor == '\t'))
      ++cursor;
    return cursor < end ? *cursor : '\0';
  }

  bool accept_literal(std::string_view literal) {
    peek_character();
    if (!std::string_view(cursor, end).starts_with(literal)) return false;
    cursor += literal.size();
    return true;
  }

  // Skips a short number such as 21 or 21.43 in an array. It is finite and not negative whatever
  // its digits are, so it needs no conversion. Any other text is left unread.
  bool accept_unsigned_element() {
    const char *position = cursor, *limit = cursor + std::min<ptrdiff_t>(end - cursor, 32);
    auto skip_digits = [&] {
      const char* start = position;
      while (position < limit && *position >= '0' && *position <= '9') ++position;
      return position > start && position < limit;
    };
    if (!skip_digits() || (*position == '.' && (++position, !skip_digits()))) return false;
    if (*position != ',' && *position != ']') return false;
    cursor = position;
    return true;
  }

  std::string_view read_string() {
    expect_character('"');
    const char* start = cursor;
    while (cursor < end && *cursor != '"') cursor += *cursor == '\\' ? 2 : 1;
    if (cursor >= end) throw JsonError();
    return {start, cursor++};
  }

  template <class Number>
  Number read_number() {
    peek_character();
    Number value;
    auto result = std::from_chars(cursor, end, value);
    if (result.ec != std::errc()) throw JsonError();
    cursor = result.ptr;
    return value;
  }

  void read_array(auto read_element) { read_sequence('[', ']', read_element); }

  void read_object(auto read_member) {
    read_sequence('{', '}', [&] {
      std::string_view key = read_string();
      expect_character(':');
      read_member(key);
    });
  }

  void skip_value() {
    char first = peek_character();
    if (first == '{') read_object([&](std::string_view) { skip_value(); });
    else if (first == '[') read_array([&] { skip_value(); });
    else if (first == '"') read_string();
    else if (!accept_literal("null") && !accept_literal("true") && !accept_literal("false"))
      read_number<double>();
  }

  void expect_end() {
    peek_character();
    if (cursor != end) throw JsonError();
  }

 private:
  bool accept_character(char character) {
    if (peek_character() != character) return false;
    ++cursor;
    return true;
  }

  void expect_character(char character) {
    if (!accept_character(character)) throw JsonError();
  }

  void read_sequence(char opening, char closing, auto read_item) {
    expect_character(opening);
    if (accept_character(closing)) return;
    do read_item();
    while (accept_character(','));
    expect_character(closing);
  }

  const char *cursor, *end;
};
