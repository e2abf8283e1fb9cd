//! An RS-485 line, without what comes ahead of an answer: a stray byte as the line turns around,
//! and on many two-wire adapters the question itself.

use std::collections::VecDeque;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

#[derive(Debug)]
pub(super) struct RtuLine<T> {
    line: T,
    unit: u8,
    echoes: bool,
    /// The next frame has not begun. Its first byte is the unit's number.
    is_between_frames: bool,
    /// What was sent and has not come back yet.
    awaited: VecDeque<u8>,
}

impl<T> RtuLine<T> {
    pub fn new(line: T, unit: u8, echoes: bool) -> Self {
        Self { line, unit, echoes, is_between_frames: true, awaited: VecDeque::new() }
    }
}

impl<T: AsyncRead + Unpin> AsyncRead for RtuLine<T> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.is_between_frames || !self.awaited.is_empty() {
            let mut byte = [0];
            let mut heard = ReadBuf::new(&mut byte[..buffer.remaining().min(1)]);
            ready!(Pin::new(&mut self.line).poll_read(context, &mut heard))?;
            let &[byte] = heard.filled() else { return Poll::Ready(Ok(())) };
            if self.is_between_frames && byte != self.unit {
                continue;
            }
            let Some(sent) = self.awaited.pop_front() else {
                self.is_between_frames = false;
                buffer.put_slice(&[byte]);
                return Poll::Ready(Ok(()));
            };
            if byte != sent {
                let cause = "the line did not echo the question: check `echo`";
                return Poll::Ready(Err(io::Error::other(cause)));
            }
            self.is_between_frames = self.awaited.is_empty();
        }
        Pin::new(&mut self.line).poll_read(context, buffer)
    }
}

impl<T: AsyncWrite + Unpin> AsyncWrite for RtuLine<T> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        let count = ready!(Pin::new(&mut self.line).poll_write(context, bytes))?;
        self.is_between_frames = true;
        if self.echoes {
            self.awaited.extend(&bytes[..count]);
        }
        Poll::Ready(Ok(count))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.line).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.line).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, duplex};

    use super::*;

    #[tokio::test]
    async fn stray_bytes_before_an_echo_or_an_answer_are_passed_over() {
        for (echoes, heard) in [(false, &[0, 255, 1, 0, 7][..]), (true, &[0, 1, 4, 0, 1, 0, 7])] {
            let (near, mut far) = duplex(64);
            let (mut line, mut answer) = (RtuLine::new(near, 1, echoes), [0; 3]);
            for _ in 0..2 {
                line.write_all(&[1, 4]).await.unwrap();
                far.write_all(heard).await.unwrap();
                line.read_exact(&mut answer).await.unwrap();
                assert_eq!(answer, [1, 0, 7]);
            }
        }
    }
}
