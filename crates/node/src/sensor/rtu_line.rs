//! A line on which all that is sent comes back first, as on many two-wire RS-485 adapters.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Debug)]
pub(super) struct WithoutEcho<T> {
    line: T,
    /// What was sent and has not come back yet.
    awaited: VecDeque<u8>,
}

impl<T> WithoutEcho<T> {
    pub fn new(line: T) -> Self {
        Self { line, awaited: VecDeque::new() }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for WithoutEcho<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while let Some(&sent) = self.awaited.front() {
            let mut byte = [0];
            let mut heard = ReadBuf::new(&mut byte);
            ready!(Pin::new(&mut self.line).poll_read(context, &mut heard))?;
            if heard.filled() != [sent] {
                let cause = "the line did not echo the question: check `echo`";
                return Poll::Ready(Err(io::Error::other(cause)));
            }
            self.awaited.pop_front();
        }
        Pin::new(&mut self.line).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for WithoutEcho<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(Pin::new(&mut self.line).poll_write(context, bytes))?;
        self.awaited.extend(&bytes[..count]);
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.line).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.line).poll_shutdown(context)
    }
}
