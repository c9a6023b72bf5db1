"""Lists the data members of the classes in a C++ header."""

import re

IGNORED_TEXT = re.compile(r'//[^\n]*|/\*.*?\*/|^#[^\n]*|"(?:\\.|[^"\\])*"|\'(?:\\.|[^\'\\])\''
                          r"|\b(?:public|protected|private):", re.DOTALL | re.MULTILINE)
CLASS_HEAD = re.compile(r"\s*(?:template\s*<.*>\s*)?(?:class|struct)\s+(\w+)", re.DOTALL)
NON_MEMBER = re.compile(r"\s*(using|friend|static|static_assert|enum|template|class|struct)\b"
                        r"|.*\boperator\b", re.DOTALL)


def split_statements(text):
    """Yields each top-level statement's text before its first brace, and that within it."""
    start = depth = body_start = 0
    for token in re.finditer(r"[(){};]", text):
        if token[0] in "({":
            if depth == 0:
                body_start = token.start()
            depth += 1
        elif token[0] in ")}":
            depth -= 1
            if depth == 0 and token[0] == "}":
                yield text[start:body_start], text[body_start + 1:token.start()]
                start = token.end()
        elif depth == 0:
            yield text[start:token.start()], None
            start = token.end()


def parse_member(statement):
    """Returns the name and the type, or None if `statement` declares no data member."""
    if NON_MEMBER.match(statement):
        return None
    declaration = re.sub(r"(\[[^]]*\]|\s:\s*\d+)\s*$", "", statement.split("=")[0])
    plain_declaration, count = declaration, 1
    while count > 0:
        plain_declaration, count = re.subn(r"<[^<>]*>", "", plain_declaration)
    match = re.fullmatch(r"\s*([\w[].*[\s*&])(\w+)\s*", declaration, re.DOTALL)
    if "(" in plain_declaration or not match:
        return None
    return match[2], " ".join(match[1].split())


def list_members(text, class_name=None):
    """Yields (class name, member name, member type). A nested class is named "Outer::Inner"."""
    for statement, body in split_statements(IGNORED_TEXT.sub("", text)):
        head = CLASS_HEAD.match(statement)
        if body is not None and statement.split()[:1] == ["namespace"]:
            yield from list_members(body)
        elif body is not None and head:
            yield from list_members(body, f"{class_name}::{head[1]}" if class_name else head[1])
        elif class_name and (member := parse_member(statement)):
            yield class_name, *member
