//! Writing over a bad sector.
//!
//! A drive mends a sector that it cannot read when that sector is next written. But to write part of a
//! block, the system must first read the rest, and so fails. Only a write of the whole block gets through.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use crate::store::files::may_pass;

/// The least that the system reads or writes of a file.
pub(crate) const BLOCK_BYTES: usize = 4096;

/// What a write did to the bytes beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Neighbours {
    Untouched,
    /// They could not be read, and are now line ends, as [`crate::read_all_that_can_be`] showed them.
    Lost,
}

/// Writes the bytes, even where a block under them cannot be read. The file must be open for reading too.
pub fn write_at(file: &File, bytes: &[u8], offset: u64) -> io::Result<Neighbours> {
    write_mending(file, bytes, offset)
}

/// A file, or a test's drive with a bad sector.
trait Medium: FileExt {
    fn length(&self) -> io::Result<u64>;
    fn set_length(&self, length: u64) -> io::Result<()>;
}

impl Medium for File {
    fn length(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.set_len(length)
    }
}

fn write_mending(file: &impl Medium, bytes: &[u8], offset: u64) -> io::Result<Neighbours> {
    let Err(error) = file.write_all_at(bytes, offset) else { return Ok(Neighbours::Untouched) };
    // Some machines' pages hold several blocks, and are read as one.
    let unit = BLOCK_BYTES.max(rustix::param::page_size());
    let (length, first) = (file.length()?, offset - offset % unit as u64);
    let touched = (first..length.min(offset + bytes.len() as u64)).step_by(unit);
    let is_bad = |at: &u64| file.read_at(&mut [0], *at).is_err_and(|it| !may_pass(&it));
    let bad = Vec::from_iter(touched.filter(is_bad));
    if bad.is_empty() {
        return Err(error);
    }
    tracing::error!(%error, "overwriting a block that cannot be read: the disk may be failing");
    for at in bad {
        file.write_all_at(&vec![b'\n'; unit], at)?;
    }
    if file.length()? > length {
        file.set_length(length)?;
    }
    file.write_all_at(bytes, offset).map(|()| Neighbours::Lost)
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use rustix::io::Errno;

    use super::*;

    /// One page can be neither read nor written in part, until it is written whole.
    struct Drive {
        bytes: RefCell<Vec<u8>>,
        bad_at: Cell<Option<usize>>,
    }

    fn page() -> usize {
        rustix::param::page_size()
    }

    impl Drive {
        fn check(&self, at: usize, length: usize) -> io::Result<()> {
            let is_hit =
                self.bad_at.get().is_some_and(|bad| at < bad + page() && bad < at + length);
            if is_hit { Err(Errno::IO.into()) } else { Ok(()) }
        }
    }

    impl FileExt for Drive {
        fn read_at(&self, into: &mut [u8], at: u64) -> io::Result<usize> {
            self.check(at as usize, into.len())?;
            io::Read::read(&mut &self.bytes.borrow()[at as usize..], into)
        }

        fn write_at(&self, new: &[u8], at: u64) -> io::Result<usize> {
            let (at, end) = (at as usize, at as usize + new.len());
            self.bad_at.set(self.bad_at.get().filter(|bad| *bad < at || end < bad + page()));
            self.check(at, new.len())?;
            self.set_length(self.length()?.max(end as u64))?;
            self.bytes.borrow_mut()[at..end].copy_from_slice(new);
            Ok(new.len())
        }
    }

    impl Medium for Drive {
        fn length(&self) -> io::Result<u64> {
            Ok(self.bytes.borrow().len() as u64)
        }

        fn set_length(&self, length: u64) -> io::Result<()> {
            self.bytes.borrow_mut().resize(length as usize, 0);
            Ok(())
        }
    }

    #[test]
    fn a_write_into_a_bad_block_succeeds_and_changes_no_other_block() {
        let (page, length) = (page(), 2 * page() + 100);
        // Within the bad block, across its edge, and appended to a bad last block.
        for (bad, at) in [(page, page + 7), (page, page - 2), (2 * page, length)] {
            let drive = Drive { bytes: vec![b'x'; length].into(), bad_at: Some(bad).into() };
            assert!(drive.write_all_at(b"slot", at as u64).is_err());
            assert_eq!(write_mending(&drive, b"slot", at as u64).unwrap(), Neighbours::Lost);
            let mut expected = vec![b'x'; length.max(at + 4)];
            expected[bad..length.min(bad + page)].fill(b'\n');
            expected[at..at + 4].copy_from_slice(b"slot");
            assert!(*drive.bytes.borrow() == expected, "{bad}, {at}");
            assert_eq!(write_mending(&drive, b"slot", at as u64).unwrap(), Neighbours::Untouched);
        }
    }
}
