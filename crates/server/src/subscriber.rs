//! Sending a stream's events.
//!
//! The HTTP library keeps 16 KB of buffers for each connection, which would be most of what a stream
//! costs. So it sends the head, and then hands the socket over.

use axum::body::Body;
use futures_util::StreamExt;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::memory::AnswerMemory;

/// Events that are ready together share a write, up to this length.
const WRITE_BYTES: usize = 16 * 1024;
const LAST_CHUNK: &[u8] = b"0\r\n\r\n";

pub struct Subscription {
    pub events: Body,
    /// HTTP/1.0 has no chunks.
    pub is_chunked: bool,
}

impl Subscription {
    /// `None` if it breaks off. A client that takes its events at once needs none of the memory.
    pub async fn send(self, mut socket: TcpStream, memory: AnswerMemory) -> Option<()> {
        let (mut events, (mut reader, mut writer)) =
            (self.events.into_data_stream(), socket.split());
        let (mut unsent, mut reserved, mut is_quiet) = (Vec::new(), None, true);
        // Events that are ready together also share a chunk, which a client reads in one step.
        let mut gathered = Vec::new();
        loop {
            let mut ignored = [0];
            tokio::select! {
                biased;
                next = events.next(), if unsent.len() + gathered.len() < WRITE_BYTES => {
                    let Some(text) = next else { break };
                    gathered.extend_from_slice(&text.ok()?);
                }
                () = async {}, if !gathered.is_empty() => {
                    append(&mut unsent, &std::mem::take(&mut gathered), self.is_chunked);
                    reserved = None;
                }
                written = writer.write(&unsent), if !unsent.is_empty() => {
                    (unsent, reserved) = (unsent[written.ok()?..].to_vec(), None);
                }
                () = async {}, if !unsent.is_empty() && reserved.is_none() => {
                    reserved = Some(memory.reserve(unsent.capacity()).ok()?);
                }
                // A client that has hung up frees its place at once. One that talks is read no further.
                read = reader.read(&mut ignored), if is_quiet => {
                    read.ok().filter(|bytes| *bytes > 0)?;
                    is_quiet = false;
                }
            }
        }
        append(&mut unsent, &gathered, self.is_chunked);
        unsent.extend(if self.is_chunked { LAST_CHUNK } else { b"" });
        writer.write_all(&unsent).await.ok()
    }
}

fn append(unsent: &mut Vec<u8>, text: &[u8], is_chunked: bool) {
    if is_chunked && !text.is_empty() {
        let length = format!("{:x}\r\n", text.len());
        [length.as_bytes(), text, b"\r\n"].iter().for_each(|it| unsent.extend_from_slice(it));
    } else {
        unsent.extend_from_slice(text);
    }
}
