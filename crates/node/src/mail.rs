//! Bounded queues from other threads to the protocol's, and the bell that wakes it for them.

use std::io::{self, Read, Write};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};

pub struct Bell {
    ear: UnixStream,
    rope: Arc<UnixStream>,
}

impl Bell {
    pub fn new() -> io::Result<Self> {
        let (ear, rope) = UnixStream::pair()?;
        ear.set_nonblocking(true)?;
        rope.set_nonblocking(true)?;
        Ok(Self { ear, rope: Arc::new(rope) })
    }

    pub fn mailbox<T>(&self, capacity: usize) -> (Post<T>, Receiver<T>) {
        let (sender, receiver) = mpsc::sync_channel(capacity);
        (Post { sender, rope: Arc::clone(&self.rope) }, receiver)
    }

    /// A socket that rings the bell when it is written to.
    pub fn rope(&self) -> io::Result<UnixStream> {
        self.rope.try_clone()
    }

    pub fn hush(&self) {
        // What is left, or an interruption, only causes one more wake-up.
        let _rings = (&self.ear).read(&mut [0; 256]);
    }
}

impl AsFd for Bell {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.ear.as_fd()
    }
}

pub struct Post<T> {
    sender: SyncSender<T>,
    rope: Arc<UnixStream>,
}

impl<T> Post<T> {
    /// Never waits: a full mailbox drops the letter.
    pub fn send(&self, letter: T) {
        if self.sender.try_send(letter).is_ok() {
            // If the socket is full, the bell is ringing already.
            (&*self.rope).write_all(&[0]).ok();
        }
    }
}

impl<T> Clone for Post<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), rope: Arc::clone(&self.rope) }
    }
}
