//! The crate's modules form no circle: each imports only those that `lib.rs` lists before it.
#![cfg(test)]

use std::fs;
use std::path::{Path, PathBuf};

fn src() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src")
}

/// The names in the first column of the table that opens `lib.rs`.
fn listed_modules() -> Vec<String> {
    let text = fs::read_to_string(src().join("lib.rs")).unwrap();
    let cells = text.lines().filter_map(|line| line.strip_prefix("//! |")?.split('|').next());
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).map(str::to_lowercase).collect()
}

/// Every file that is built into the library, from `src` on.
fn sources(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let is_for_tests = |path: &PathBuf| {
        path.with_extension("").to_string_lossy().ends_with("tests") || path.ends_with("fixture")
    };
    let files = |path: PathBuf| match path.is_dir() {
        true => sources(&path),
        false => vec![path.strip_prefix(src()).unwrap().to_owned()],
    };
    paths.filter(|path| !is_for_tests(path)).flat_map(files).collect()
}

/// What a file takes from the crate's root. A group in braces gives an empty name, which none has.
fn imports(file: &Path, text: &str) -> Vec<String> {
    let depth = file.components().count() - usize::from(file.ends_with("mod.rs"));
    let without_tests = text.split("mod tests {").next().unwrap();
    let code = without_tests.lines().map(|line| line.split("//").next().unwrap());
    let code = code.collect::<Vec<_>>().join("\n").replace(&"super::".repeat(depth), "crate::");
    let is_in_a_name = |letter: &char| letter.is_alphanumeric() || *letter == '_';
    code.split("crate::").skip(1).map(|it| it.chars().take_while(is_in_a_name).collect()).collect()
}

#[test]
fn a_module_imports_only_those_before_it() {
    let listed = listed_modules();
    let mut seen = 0;
    for file in sources(&src()).into_iter().filter(|file| !file.ends_with("lib.rs")) {
        let module = Path::new(file.iter().next().unwrap()).with_extension("");
        let place = listed.iter().position(|name| Path::new(name) == module);
        let allowed = &listed[..=place.unwrap_or_else(|| panic!("lib.rs lists no {module:?}"))];
        for import in imports(&file, &fs::read_to_string(src().join(&file)).unwrap()) {
            assert!(allowed.contains(&import), "{file:?} imports `{import}`, not listed before it");
            seen += 1;
        }
    }
    assert!(seen > listed.len(), "the imports were not found");
}

#[test]
fn an_import_is_found_however_it_is_written() {
    let text = "use crate::log::Log; // crate::wire\nuse super::super::keys;\nuse crate::{a, b};";
    assert_eq!(imports(Path::new("board/ration.rs"), text), ["log", "keys", ""]);
    assert_eq!(imports(Path::new("board/mod.rs"), "fn f() { super::Node::new() }"), ["Node"]);
}
