"""Selects the records and fields of a mapping in XML, with XPath 1.0 and without namespaces."""

import re
from collections.abc import Iterator
from typing import IO, Any

from lxml import etree

from splitcast.ingest.formats.expressions import (
    Expression,
    build_mapping_error,
    format_value,
    match_pattern,
    replace_pattern,
)
from splitcast.ingest.formats.xml_stream import Element, XmlStream, get_name, remove_namespaces
from splitcast.ingest.samples.mapping import FeedMapping, list_texts
from splitcast.ingest.samples.sample_set import ReadContext

BLOCK_SIZE = 2 << 20  # a document up to this size is whole in memory
NAMESPACES = {"xsi": "http://www.w3.org/2001/XMLSchema-instance"}
# The results of such a path lie within the elements of its first name, whatever their positions.
STREAMED_PATH_PATTERN = re.compile(r"//([\w.-]+)(?:[/\[](?!.*(?:\||position\(|last\()|\s*\d).*)?")
ABSOLUTE_PATH_PATTERN = re.compile(r"(/{1,2}@?[\w.-]+)+")


class XPathReader:
    """The RecordReader of XML."""

    def __init__(self, mapping: FeedMapping, context: ReadContext) -> None:
        self.outer_record_count, self.next_page = 0, ""
        self._context = context
        self._document_values: dict[str, object] = {}  # of absolute paths, within one block
        first, *others = self._record_texts = list_texts(mapping.records)
        self.names, self.has_filter = frozenset[str](), mapping.has_filter()
        self.has_record_list: bool | None = None
        match = STREAMED_PATH_PATTERN.fullmatch(first)
        self._keeps_siblings = bool(
            match and not others and _selects_siblings(mapping, match[1], first)
        )
        self._streamed_names = [match[1]] if match else []
        first = f"descendant-or-self::{first[2:]}" if match else first
        self._record_paths = [_compile_path("records", text) for text in (first, *others)]
        self._next_page = self.compile_expression("next_page", mapping.next_page or "''")

    def compile_expression(self, key: str, text: str) -> Expression:
        path, values = _compile_path(key, text), self._document_values

        def evaluate_path(record: Element) -> object:
            try:
                return _convert_result(path(record))
            except (etree.XPathError, ValueError, TypeError) as error:
                raise build_mapping_error(key, text, error) from None

        def evaluate_once(record: Element) -> object:
            """Each evaluation would visit all records of the block."""
            return (
                values[text] if text in values else values.setdefault(text, evaluate_path(record))
            )

        return evaluate_once if ABSOLUTE_PATH_PATTERN.fullmatch(text) else evaluate_path

    def iterate_records(self, stream: IO[bytes]) -> Iterator[Element]:
        context, encoding = self._context, self._context.description.encoding
        document = XmlStream(
            stream, context.source, context.max_cell_count, remove_namespaces, encoding
        )
        self.outer_record_count = 0
        for elements in document.iterate_blocks(
            self._streamed_names, BLOCK_SIZE, True, self._keeps_siblings
        ):
            self._document_values.clear()
            for element in elements:
                yield from self._select_records(element, 0)
        self._document_values.clear()
        if not self._streamed_names:
            yield from self._select_records(document.root, 0)
        self.next_page = format_value(self._next_page(document.root))
        self.names = frozenset(map(get_name, [document.root, *document.root.iterchildren("*")]))

    def _select_records(self, element: Element, level: int) -> Iterator[Element]:
        try:
            records = self._record_paths[level](element)
            if not (isinstance(records, list) and all(map(etree.iselement, records))):
                raise ValueError("it must select elements")
        except (etree.XPathError, ValueError, TypeError) as error:
            raise build_mapping_error("records", self._record_texts[level], error) from None
        self.outer_record_count += 0 if level else len(records)
        for record in records:
            if level + 1 < len(self._record_paths):
                yield from self._select_records(record, level + 1)
            else:
                yield record


def _selects_siblings(mapping: FeedMapping, name: str, path: str) -> bool:
    """Return whether `path` selects the elements `name`, and an expression the others of them."""
    pattern = rf"(-sibling::|(?<!\.\./)\.\./)(\*|node\(|{re.escape(name)}(?![\w.-]))"
    is_record = "/" not in re.sub(r"\[.*\]", "", path[2:])
    return is_record and bool(re.search(pattern, repr(mapping)))


def _compile_path(key: str, text: str) -> Any:
    functions = {
        (None, "matches"): lambda _, value, pattern: match_pattern(_convert_result(value), pattern),
        (None, "replace"): lambda _, value, *texts: replace_pattern(_convert_result(value), *texts),
    }
    try:
        path = etree.XPath(text, namespaces=NAMESPACES, extensions=functions, smart_strings=False)
        path(etree.Element("empty"))  # finds most unknown functions and prefixes
    except (etree.XPathError, ValueError, TypeError) as error:
        raise build_mapping_error(key, text, f"invalid XPath: {error}") from None
    return path


def _convert_result(result: Any) -> object:
    if not isinstance(result, list):
        return result
    if len(result) > 1:
        raise ValueError(
            f"it selects {len(result)} nodes; select one, or make each a record and set lane"
        )
    if not result or isinstance(result[0], str):
        return result[0] if result else None
    return "".join(result[0].itertext()) if len(result[0]) else result[0].text
