"""Checks the links between Markdown files, and the references to the manual from code, alerts and tests."""

import re

from local_cluster import REPOSITORY_ROOT

PAGE_DIRECTORIES = ("docs", "journal", "tests")
SOURCE_DIRECTORIES = ("clients", "examples", "include", "packaging", "scripts", "src", "tests")
SOURCE_SUFFIXES = {".c", ".cc", ".h", ".go", ".java", ".py", ".sh", ".yml"}


def list_files(directories, suffixes):
    return [path for name in directories for path in (REPOSITORY_ROOT / name).rglob("*") if path.suffix in suffixes]


def read_prose(page_path):
    return re.sub(r"(?ms)^ *```.*?^ *```", "", page_path.read_text())


def make_anchor(heading):
    return re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")


def has_target(path, anchor):
    if not anchor or not path.exists():
        return path.exists()
    return anchor in map(make_anchor, re.findall(r"(?m)^#+ (.*)$", read_prose(path)))


def test_every_link_has_a_target():
    broken_links = []
    for page_path in [*REPOSITORY_ROOT.glob("*.md"), *list_files(PAGE_DIRECTORIES, {".md"})]:
        prose = re.sub(r"`[^`\n]*`", "", read_prose(page_path))
        for target, anchor in re.findall(r"\]\(([^):#]*)(?:#([^)]*))?\)", prose):
            if not has_target(page_path.parent / target if target else page_path, anchor):
                broken_links.append(f"{page_path.relative_to(REPOSITORY_ROOT)}: {target}#{anchor}")
    assert not broken_links, "\n".join(broken_links)


def test_every_page_and_section_that_code_names_exists():
    pattern = r'(?:\\"([^"\\]+)\\" in )?\b((?:docs|journal)/[\w/-]+\.md)(?:#([\w-]+))?'
    broken_references = []
    for source_path in list_files(SOURCE_DIRECTORIES, SOURCE_SUFFIXES):
        text = re.sub(r'"\n *"', "", source_path.read_text())  # Joins adjacent string literals.
        for heading, target, anchor in re.findall(pattern, text):
            if not has_target(REPOSITORY_ROOT / target, anchor or make_anchor(heading)):
                broken_references.append(f"{source_path.relative_to(REPOSITORY_ROOT)}: {target}#{anchor or heading}")
    assert not broken_references, "\n".join(broken_references)
