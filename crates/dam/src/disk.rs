//! Writing a file so that a crash leaves either its old contents or its new ones.

use std::fs::File;
use std::io::{self, Write};
use std::path::{self, Path};

pub fn write_durably(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let dir = path::absolute(path)?.with_file_name("");
    let mut file = tempfile::NamedTempFile::new_in(&dir)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    File::open(dir)?.sync_all()
}
