//! A station that hears no witness for long takes another port, since a carrier's NAT can lose one for good.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

/// Far longer than a radio's stall or a witness's restart.
const SILENCE: Duration = Duration::from_secs(60);

/// How many packets the station had received when it lost its last connection or last got one, and when that was.
#[derive(Default)]
pub struct Silence(Option<(u64, Instant)>);

impl Silence {
    /// `received` is `None` while the station has a connection. Any packet shows that the port works.
    pub fn review(&mut self, socket: &UdpSocket, received: Option<u64>, now: Instant) {
        self.0 = received.map(|new| self.0.filter(|(old, _)| *old == new).unwrap_or((new, now)));
        if self.0.take_if(|(_, since)| *since + SILENCE <= now).is_some() {
            // Linux gives up a port that it has chosen itself when a socket is disconnected, and chooses another
            // for the next packet. A port of the configuration stays.
            rustix::net::connect_unspec(socket).ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::bind_anywhere;

    #[test]
    fn only_a_long_silence_changes_the_port_and_the_new_one_gets_answers() {
        let (station, witness) =
            (bind_anywhere().unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
        let (mut silence, start) = (Silence::default(), Instant::now());
        let mut port_at = |seconds, received| {
            silence.review(&station, received, start + Duration::from_secs(seconds));
            station.send_to(b"?", witness.local_addr().unwrap()).unwrap();
            let (_, source) = witness.recv_from(&mut [0]).unwrap();
            witness.send_to(b"!", source).unwrap();
            station.recv(&mut [0]).unwrap();
            source.port()
        };
        let early = [(0, Some(0)), (59, None), (60, Some(0)), (119, Some(1)), (178, Some(1))]
            .map(|(at, received)| port_at(at, received));
        assert_eq!(early, [early[0]; 5]);
        // The system may draw the same port again.
        assert!((179..400).any(|at| port_at(at, Some(1)) != early[0]));
    }
}
