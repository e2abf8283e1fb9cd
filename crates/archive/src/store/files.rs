//! Numbered files in a directory. The version is in a file's name, where damage to its contents
//! cannot pass for a newer format.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::thread::Builder;

use rustix::io::Errno;

use super::StoreError;
use crate::blocks::BLOCK_BYTES;
pub use crate::durable::sync_parent;
use crate::saved;

const VERSION_PREFIX: &str = "v2-";
/// The same contents, but that no page lists undecided epochs, which that version would take for missed.
const EARLIER_PREFIX: &str = "v1-";

pub fn at(path: &Path) -> impl FnOnce(io::Error) -> StoreError {
    move |error| StoreError::Io { path: path.to_owned(), error }
}

/// Whether this error says nothing of the file. Any other, such as a bad sector's, is damage.
pub fn may_pass(error: &io::Error) -> bool {
    let scarcity = [Errno::MFILE, Errno::NFILE, Errno::NOMEM, Errno::AGAIN, Errno::INTR];
    let access = [Errno::ACCESS, Errno::PERM, Errno::STALE, Errno::TIMEDOUT, Errno::NOTCONN];
    Errno::from_io_error(error).is_some_and(|it| scarcity.contains(&it) || access.contains(&it))
}

pub fn path(dir: &Path, number: u64, extension: &str) -> PathBuf {
    dir.join(format!("{VERSION_PREFIX}{number:010}{extension}"))
}

pub fn summary_path(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{VERSION_PREFIX}{name}"))
}

/// Gives the files of the version before their new names. It refuses an archive that holds a file of any
/// other version, and then writes nothing, so an owner calls it before it marks the directory as its own.
pub fn upgrade_format(dir: &Path) -> Result<(), StoreError> {
    let (paths, mut renamings) = (saved::list(dir)?, Vec::new());
    for old in &paths {
        let name = old.file_name().unwrap_or_default().to_string_lossy();
        let version = name.strip_prefix('v').and_then(|it| it.split_once('-'));
        let has_a_version = version.is_some_and(|(digits, _)| digits.parse::<u32>().is_ok());
        if has_a_version && !name.starts_with(VERSION_PREFIX) {
            let rest = name.strip_prefix(EARLIER_PREFIX);
            let new = rest.map(|rest| dir.join(format!("{VERSION_PREFIX}{rest}")));
            let free = new.filter(|new| !paths.contains(new));
            renamings.push((old, free.ok_or(StoreError::UnknownFormat(old.clone()))?));
        }
    }
    // After a crash the next start renames the rest.
    renamings.iter().try_for_each(|(old, new)| fs::rename(old, new).map_err(at(old)))?;
    renamings.last().map_or(Ok(()), |(_, new)| sync_parent(new).map_err(at(dir)))
}

/// The numbers of the files with this extension, in order.
pub fn list(dir: &Path, extension: &str) -> Result<Vec<u64>, StoreError> {
    let mut numbers = Vec::new();
    for path in saved::list_own(dir)? {
        if let Some(stem) = path.file_name().and_then(|it| it.to_str()?.strip_suffix(extension)) {
            let number = stem.strip_prefix(VERSION_PREFIX).and_then(|digits| digits.parse().ok());
            numbers.push(number.ok_or(StoreError::UnknownFormat(path.clone()))?);
        }
    }
    numbers.sort_unstable();
    Ok(numbers)
}

pub fn create_dir_durably(dir: &Path) -> io::Result<()> {
    if saved::exists(dir)? {
        return Ok(());
    }
    create_dir_durably(parent(dir))?;
    fs::create_dir_all(dir)?;
    sync_parent(dir)
}

/// Does work that ends in syncs on several files at once, since a disk serves the syncs that wait together
/// with one flush. After an outage there are hundreds, and a new reading waits for them all.
pub fn each_at_once<T: Sync>(
    items: &[T],
    work: impl Fn(&T) -> Result<(), StoreError> + Sync,
) -> Result<(), StoreError> {
    const MOST_THREADS: usize = 32;
    /// A limit on the process's data counts whole stacks.
    const STACK_BYTES: usize = 256 * 1024;
    let do_all = |share: &[T]| share.iter().try_for_each(&work);
    if items.len() <= 2 {
        return do_all(items);
    }
    std::thread::scope(|scope| {
        let begin = |share| {
            (
                share,
                Builder::new().stack_size(STACK_BYTES).spawn_scoped(scope, move || do_all(share)),
            )
        };
        let threads = Vec::from_iter(items.chunks(items.len().div_ceil(MOST_THREADS)).map(begin));
        threads.into_iter().try_for_each(|(share, thread)| match thread {
            Ok(thread) => thread.join().unwrap_or_else(|panic| resume_unwind(panic)),
            Err(_) => do_all(share),
        })
    })
}

pub fn write_all_again(paths: impl Iterator<Item = PathBuf>) -> Result<(), StoreError> {
    each_at_once(&Vec::from_iter(paths), |path| write_again(path).map_err(at(path)))
}

/// Makes durable whatever a file seems to hold. A sync alone would not: after one has failed, Linux may
/// go on showing bytes that the disk lacks, and call them written. The same bytes go to the same
/// places, so a crash meanwhile spoils nothing.
#[expect(clippy::disallowed_methods, reason = "every error is passed on")]
pub fn write_again(path: &Path) -> io::Result<()> {
    let (file, mut blocks) = (File::open(path)?, Vec::new());
    for at in (0..file.metadata()?.len()).step_by(BLOCK_BYTES) {
        let mut block = [0; BLOCK_BYTES];
        match file.read_at(&mut block, at) {
            // It may be a hole, which must take no room.
            Ok(_) if block == [0; BLOCK_BYTES] => {}
            Ok(length) => blocks.push((at, block[..length].to_vec())),
            Err(error) if may_pass(&error) => return Err(error),
            // Whoever reads the file next finds the damage, and trusts nothing in that block.
            Err(_) => {}
        }
    }
    if blocks.is_empty() {
        return Ok(());
    }
    let file = File::options().write(true).open(path)?;
    blocks.iter().try_for_each(|(at, block)| file.write_all_at(block, *at))?;
    file.sync_data()
}

fn parent(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// A whole file, with line ends in place of each block that cannot be read.
#[expect(clippy::disallowed_methods, reason = "every error but a bad sector is passed on")]
pub fn read_all_that_can_be(path: &Path) -> io::Result<Vec<u8>> {
    fs::read(path).or_else(|error| {
        // A file that was lacking may have been made since, which is no damage.
        if may_pass(&error) || error.kind() == io::ErrorKind::NotFound {
            return Err(error);
        }
        let file = File::open(path)?;
        tracing::error!(path = %path.display(), %error, "cannot read all of a file");
        salvage(file.metadata()?.len() as usize, |block, at| file.read_exact_at(block, at))
    })
}

/// A block that cannot be read is damage like any other. It must not hide the rest of the file, where
/// its records will be appended again.
fn salvage(length: usize, read: impl Fn(&mut [u8], u64) -> io::Result<()>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; length];
    for (block, at) in bytes.chunks_mut(BLOCK_BYTES).zip((0..).step_by(BLOCK_BYTES)) {
        match read(block, at) {
            Err(error) if may_pass(&error) => return Err(error),
            Err(_) => block.fill(b'\n'),
            Ok(()) => {}
        }
    }
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bad_sector_hides_only_its_own_block() {
        let failing = |errno: Errno| {
            salvage(2 * BLOCK_BYTES + 1, |block, at| {
                block.fill(b'x');
                if at == BLOCK_BYTES as u64 { Err(errno.into()) } else { Ok(()) }
            })
        };
        let expected = [&[b'x'; BLOCK_BYTES][..], &[b'\n'; BLOCK_BYTES], b"x"].concat();
        assert_eq!(failing(Errno::IO).unwrap(), expected);
        assert!(failing(Errno::NOMEM).is_err());
    }

    #[test]
    fn many_files_wait_for_their_syncs_together_and_no_failure_is_lost() {
        let together = std::sync::Barrier::new(32);
        let done = each_at_once(&Vec::from_iter(0..64), |number| {
            together.wait();
            if *number == 63 { Err(at(Path::new("last"))(Errno::IO.into())) } else { Ok(()) }
        });
        assert!(done.is_err());
    }
}
