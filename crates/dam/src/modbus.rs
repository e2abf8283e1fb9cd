//! A read-only Modbus TCP server for the spillway controller.
//!
//! Quality and age are worked out when they are asked for, so they go bad on time even if nothing
//! else in the process is moving.
//!
//! The two read functions are framed here because `tokio-modbus` 0.17's server decodes every write
//! before it can be refused, and panics on some (see `journal/dams/dam-modbus-server.md`).

use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinHandle;

use crate::clock::Clocks;
use crate::registers::Panel;

const MAX_CONNECTIONS: usize = 32;
/// A controller that lost power leaves its connection open. One that is alive asks more often.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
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

struct Connection {
    address: IpAddr,
    last_heard: watch::Receiver<Instant>,
    task: JoinHandle<io::Result<()>>,
}

pub async fn serve(listener: TcpListener, panel: watch::Receiver<Panel>) {
    let mut connections = Vec::<Connection>::new();
    loop {
        let (stream, client) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "could not accept a Modbus connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        connections.retain(|connection| !connection.task.is_finished());
        if connections.len() >= MAX_CONNECTIONS {
            let open = connections.iter().map(|it| (it.address, it.last_heard.borrow().elapsed()));
            if let Some(position) = first_to_go(&open.collect::<Vec<_>>()) {
                connections.remove(position).task.abort();
            }
        }
        let (heard, last_heard) = watch::channel(Instant::now());
        let task = tokio::spawn(converse(stream, panel.clone(), heard));
        connections.push(Connection { address: client.ip(), last_heard, task });
    }
}

/// Who makes room, given each connection's address and silence, oldest first.
///
/// The address that holds the most gives up an abandoned connection, or else its newest. So a crowd
/// displaces itself, and not a controller that was there before it, even from many addresses.
fn first_to_go(open: &[(IpAddr, Duration)]) -> Option<usize> {
    (0..open.len()).max_by_key(|&position| {
        let (address, silence) = open[position];
        let held = open.iter().filter(|(other, _)| *other == address).count();
        (held, silence >= ABANDONED_AFTER, position)
    })
}

/// Answers until the client leaves or sends something that is not Modbus. Any unit number will do.
async fn converse(
    mut stream: TcpStream,
    panel: watch::Receiver<Panel>,
    heard: watch::Sender<Instant>,
) -> io::Result<()> {
    loop {
        let mut header = [0; 7];
        stream.read_exact(&mut header).await?;
        // Transaction (2 bytes), protocol 0 (2), length from the unit on (2), unit (1).
        let [id_high, id_low, 0, 0, 0, length @ 2..=u8::MAX, unit] = header else { return Ok(()) };
        let mut buffer = [0; MAX_PDU_BYTES];
        let Some(request) = buffer.get_mut(..usize::from(length - 1)) else { return Ok(()) };
        stream.read_exact(request).await?;
        heard.send_replace(Instant::now());

        let answer = answer(request[0], &request[1..], &panel.borrow(), Clocks::read());
        let header = [id_high, id_low, 0, 0, 0, 1 + answer.len() as u8, unit];
        stream.write_all(&[&header[..], &answer].concat()).await?;
    }
}

fn answer(function: u8, arguments: &[u8], panel: &Panel, clocks: Clocks) -> Vec<u8> {
    match read(function, arguments, panel, clocks) {
        Ok(registers) => [function, 2 * registers.len() as u8]
            .into_iter()
            .chain(registers.into_iter().flat_map(u16::to_be_bytes))
            .collect(),
        Err(illegal) => vec![function | EXCEPTION_FLAG, illegal as u8],
    }
}

fn read(
    function: u8,
    arguments: &[u8],
    panel: &Panel,
    clocks: Clocks,
) -> Result<Vec<u16>, Illegal> {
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
    panel.read(address, count, clocks).ok_or(Illegal::Address)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_address_with_the_most_gives_up_an_abandoned_connection_or_else_its_newest() {
        let polling = |host| (IpAddr::from([10, 0, 0, host]), Duration::from_secs(5));
        let abandoned = |host| (IpAddr::from([10, 0, 0, host]), ABANDONED_AFTER);
        assert_eq!(first_to_go(&[polling(1), polling(2), polling(3)]), Some(2));
        assert_eq!(first_to_go(&[polling(1), abandoned(2), polling(3)]), Some(1));
        assert_eq!(first_to_go(&[abandoned(1), polling(1), polling(2)]), Some(0));
        assert_eq!(first_to_go(&[polling(2), polling(2), abandoned(1)]), Some(1));
    }
}
