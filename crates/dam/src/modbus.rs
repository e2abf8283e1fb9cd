//! A read-only Modbus TCP server for the spillway controller.
//!
//! Quality and age are worked out when they are asked for, so they go bad on time even if nothing
//! else in the process is moving.
//!
//! The two read functions are framed here because `tokio-modbus` 0.17's server decodes every write
//! before it can be refused, and panics on some (see `journal/dam-modbus-server.md`).

use std::collections::VecDeque;
use std::io;
use std::time::Duration;

use basin_archive::now_ms;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::registers::Panel;

const MAX_CONNECTIONS: usize = 32;
const ACCEPT_RETRY: Duration = Duration::from_millis(100);

// From the Modbus application protocol, V1.1b3.
const MAX_PDU_BYTES: usize = 253;
const MAX_READ_REGISTERS: u16 = 125;
const READ_HOLDING_REGISTERS: u8 = 3;
const READ_INPUT_REGISTERS: u8 = 4;
const EXCEPTION_FLAG: u8 = 0x80;

enum Illegal {
    Function = 1,
    Address = 2,
    Value = 3,
}

pub async fn serve(listener: TcpListener, panel: watch::Receiver<Panel>) {
    let mut connections = VecDeque::<JoinHandle<_>>::new();
    loop {
        match listener.accept().await {
            Ok((stream, _)) => connections.push_back(tokio::spawn(converse(stream, panel.clone()))),
            Err(error) => {
                tracing::warn!(%error, "could not accept a Modbus connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
            }
        }
        // A controller that lost power leaves its connection open, so the oldest makes room.
        connections.retain(|connection| !connection.is_finished());
        if connections.len() > MAX_CONNECTIONS
            && let Some(oldest) = connections.pop_front()
        {
            oldest.abort();
        }
    }
}

/// Answers until the client leaves or sends something that is not Modbus. Any unit number will do.
async fn converse(mut stream: TcpStream, panel: watch::Receiver<Panel>) -> io::Result<()> {
    loop {
        let mut header = [0; 7];
        stream.read_exact(&mut header).await?;
        // Transaction (2 bytes), protocol 0 (2), length from the unit on (2), unit (1).
        let [id_high, id_low, 0, 0, 0, length @ 2..=u8::MAX, unit] = header else { return Ok(()) };
        let mut buffer = [0; MAX_PDU_BYTES];
        let Some(request) = buffer.get_mut(..usize::from(length - 1)) else { return Ok(()) };
        stream.read_exact(request).await?;

        let answer = answer(request[0], &request[1..], &panel.borrow(), now_ms());
        let header = [id_high, id_low, 0, 0, 0, 1 + answer.len() as u8, unit];
        stream.write_all(&[&header[..], &answer].concat()).await?;
    }
}

fn answer(function: u8, arguments: &[u8], panel: &Panel, now_ms: u64) -> Vec<u8> {
    match read(function, arguments, panel, now_ms) {
        Ok(registers) => [function, 2 * registers.len() as u8]
            .into_iter()
            .chain(registers.into_iter().flat_map(u16::to_be_bytes))
            .collect(),
        Err(illegal) => vec![function | EXCEPTION_FLAG, illegal as u8],
    }
}

fn read(function: u8, arguments: &[u8], panel: &Panel, now_ms: u64) -> Result<Vec<u16>, Illegal> {
    if ![READ_HOLDING_REGISTERS, READ_INPUT_REGISTERS].contains(&function) {
        return Err(Illegal::Function);
    }
    let &[address_high, address_low, count_high, count_low] = arguments else {
        return Err(Illegal::Value);
    };
    let count = u16::from_be_bytes([count_high, count_low]);
    if !(1..=MAX_READ_REGISTERS).contains(&count) {
        return Err(Illegal::Value);
    }
    let address = u16::from_be_bytes([address_high, address_low]);
    panel.read(address, count, now_ms).ok_or(Illegal::Address)
}
