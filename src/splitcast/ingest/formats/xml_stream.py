"""Streams the records of an XML document with lxml, in bounded memory.

The parser builds the tree block by block, without a Python call per element. After each block, the
complete records are yielded and removed. The **open path** leads from the root through each last
child. The parser may still append to its elements, so they are never removed.
"""

import codecs
import re
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from functools import partial
from typing import IO, Any, TypeAlias

from lxml import etree

from splitcast.errors import InputError

MAX_DEPTH = 64
MAX_TAG_SIZE = 1 << 18
MAX_TREE_ELEMENT_COUNT = 1_000_000
READ_SIZE = 1 << 16
CELLS_PER_ELEMENT = 3
MAX_REPLACED_PREFIX_COUNT = 20
PREFIX_PATTERN = re.compile(rb"<(/?)[^\s<>/:!?]++:")
DEFAULT_NAMESPACE_PATTERN = re.compile(rb"""xmlns(?<=\sxmlns)\s*=\s*(?:"[^"<]*"|'[^'<]*')""")
PARSER_OPTIONS = {
    "resolve_entities": False,
    "no_network": True,
    "remove_comments": True,
    "remove_pis": True,
    "collect_ids": False,
}

Element: TypeAlias = Any  # lxml has no type annotations


class XmlStream:
    """Reads one document. `root` holds what has been read, without the yielded records."""

    def __init__(
        self,
        stream: IO[bytes],
        source: str,
        max_cell_count: int | None,
        transform: Callable[[bytes], bytes] = bytes,
        encoding: str | None = None,
    ) -> None:
        """`transform` is applied to the text, in pieces that split no tag."""
        self._transform = transform
        self.root: Element = None
        self._stream, self._source, self._max_cell_count = stream, source, max_cell_count
        self._element_count = self._kept_count = 0
        head = stream.read(3)
        is_utf16 = head.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        encoding = "utf-8-sig" if encoding and head == codecs.BOM_UTF8 else encoding
        # If it is set, it takes precedence over the document's declaration.
        self._encoding = "utf-16" if is_utf16 else encoding

    def iterate_blocks(
        self,
        names: Collection[str],
        block_size: int,
        keeps_other_elements: bool,
        keeps_siblings: bool = False,
    ) -> Iterator[list[Element]]:
        """Yield, for each block, the outermost complete elements with one of the local `names`.

        With `keeps_siblings`, those of one parent are yielded together.
        """
        tags = [f"{{*}}{name}" for name in names]
        try:
            parser = self._create_parser(tag=self._read_root_tag())
            contents, has_more = self._iterate_content(), True
            while has_more:
                try:
                    has_more = self._feed_block(parser, contents, block_size)
                finally:  # a limit explains an error better than the parser's message
                    for _, element in parser.read_events():
                        self.root = element if self.root is None else self.root
                    self._check_tree()
                if self.root is None:
                    continue
                open_path = self._list_open_path() if has_more else []
                records = _find_records(self.root, tags, open_path)
                if keeps_siblings:
                    records = [item for item in records if item.getparent() not in open_path]
                yield records
                for record in records:
                    if (parent := record.getparent()) is not None:
                        record.clear()  # frees the content, which a removal would first copy
                        parent.remove(record)
                if not keeps_other_elements:
                    for element in open_path:
                        if get_name(element) in names:
                            break
                        del element[:-1]
                self._kept_count = int(self.root.xpath("count(//*)"))
        except (etree.XMLSyntaxError, ValueError, LookupError) as error:
            message = getattr(error, "msg", error)
            raise InputError(f"{self._source} is not valid XML: {message}") from error

    def _read_root_tag(self) -> str:
        """Only the root gets an event, which is the parser's one way to reveal the tree."""
        parser = self._create_parser()
        for content in self._iterate_content():
            with suppress(etree.XMLSyntaxError):  # the second pass reports it
                parser.feed(content)
            for _, root in parser.read_events():
                declarations = root.getroottree().docinfo.internalDTD
                if declarations is not None and declarations.entities():
                    raise ValueError("it declares an entity")
                return f"{{*}}{get_name(root)}"
            if parser.feed_error_log.filter_from_fatals():
                break
        return "root"

    def _iterate_content(self) -> Iterator[bytes]:
        """Yield the document from its start."""
        self._stream.seek(0)
        chunks: Iterator[bytes] = iter(partial(self._stream.read, READ_SIZE), b"")
        if self._encoding:
            chunks = map(str.encode, codecs.iterdecode(chunks, self._encoding))
        rest = b""  # from the last "<", since the next chunk may continue that tag
        for chunk in chunks:
            content, bracket, tail = (rest + chunk).rpartition(b"<")
            if len(rest := bracket + tail) > MAX_TAG_SIZE:
                raise ValueError(f"a tag or a text is longer than {MAX_TAG_SIZE:,} bytes")
            if content:
                yield self._transform(content)
        yield self._transform(rest)

    def _create_parser(self, **options: str) -> Any:
        encoding = "UTF-8" if self._encoding else None
        return etree.XMLPullParser(["start"], encoding=encoding, **PARSER_OPTIONS, **options)

    def _feed_block(self, parser: Any, contents: Iterator[bytes], block_size: int) -> bool:
        """Return whether the document continues."""
        for _ in range(block_size // READ_SIZE):
            if (content := next(contents, None)) is None:
                self.root = parser.close()
                return False
            parser.feed(content)
        return True

    def _check_tree(self) -> None:
        if self.root is None:
            return
        if self.root.xpath(f"boolean({'/*' * (MAX_DEPTH + 1)})"):
            raise InputError(f"{self._source} nests XML elements deeper than {MAX_DEPTH} levels")
        count = int(self.root.xpath("count(//*)"))
        self._element_count += count - self._kept_count
        max_count = (self._max_cell_count or 0) // CELLS_PER_ELEMENT
        if max_count and self._element_count > max_count:
            raise InputError(
                f"{self._source} has more than {max_count:,} XML elements; split it or use "
                "`splitcast site import`"
            )
        if count > MAX_TREE_ELEMENT_COUNT:
            raise InputError(
                f"{self._source} has more than {MAX_TREE_ELEMENT_COUNT:,} XML elements in one "
                "record or outside the records; in a mapping, begin `records` with //NAME, where "
                "NAME is the outermost element that repeats for each detector"
            )

    def _list_open_path(self) -> list[Element]:
        path = [self.root]
        while (child := next(path[-1].iterchildren("*", reversed=True), None)) is not None:
            path.append(child)
        return path


def get_name(element: Element) -> str:
    return str(element.tag.rpartition("}")[2])


def remove_namespaces(content: bytes) -> bytes:
    """Renaming the parsed elements instead would take a Python call for each."""
    for _ in range(MAX_REPLACED_PREFIX_COUNT):  # a literal is replaced five times as fast
        if not (match := PREFIX_PATTERN.search(content)):
            break
        content = content.replace(match[0], b"<" + match[1])
    else:
        content = PREFIX_PATTERN.sub(rb"<\1", content)
    return DEFAULT_NAMESPACE_PATTERN.sub(b"", content)


def _find_records(root: Element, tags: Collection[str], open_path: list[Element]) -> list[Element]:
    return [
        element
        for element in (root.iter(*tags) if tags else ())
        if element not in open_path and next(element.iterancestors(*tags), None) is None
    ]
