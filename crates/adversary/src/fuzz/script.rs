//! The moves that can be made against one machine, and how likely each is.
//!
//! A line starts with three bytes for the move. The rest is the recipe for whatever it makes up.

/// What a message is modelled on.
#[derive(Clone, Copy)]
pub enum Model {
    Nothing,
    /// One that is yet to come on the tape.
    Coming(usize),
    /// One that the machine has lately heard or said.
    Recent(usize),
    /// One from any tape.
    Any(usize),
}

#[derive(Clone, Copy)]
pub enum Senders {
    One(u8),
    /// The same from each, which makes quorums.
    All,
    /// A caller that is in no roster, and is another each time.
    Stranger,
}

pub enum Move {
    Play(usize),
    Lose(usize),
    /// The next message on the tape arrives changed.
    Bend,
    /// It arrives over and over, with one field after another changed in the same way.
    Sweep,
    Tell(Model, Senders),
    /// The same over and over with some number moving, which fills whatever is kept by that number.
    Barrage(Model, u8),
    /// With the recipe's bytes after it.
    Garble(Model, u8),
    Wait {
        quarter_deltas: u64,
    },
    WaitForAlarms(u8),
    Sample,
    Want,
    Order,
    /// With one saved value changed, if there are so many.
    Restart {
        damaged: u8,
    },
}

impl Move {
    pub fn read(line: &[u8]) -> Option<(Self, &[u8])> {
        let (&[kind, first, second], recipe) = line.split_first_chunk()?;
        let read = match kind % 32 {
            0..3 => Self::Play(usize::from(first % 16) + 1),
            3 => Self::Lose(usize::from(first % 8) + 1),
            4..10 => Self::Bend,
            10..12 => Self::Sweep,
            12..25 => Self::Tell(Model::read(first, second), Senders::read(second)),
            25 if second < 64 => Self::Barrage(Model::read(first, second), second),
            25 => Self::Garble(Model::read(first, second), second),
            26 if second < 32 => Self::Wait { quarter_deltas: first.into() },
            26..28 => Self::WaitForAlarms(first % 4 + 1),
            28 => Self::Sample,
            29 => Self::Want,
            30 if second < 96 => Self::Order,
            31 if second < 96 => Self::Restart { damaged: first % 32 },
            _ => Self::Bend,
        };
        Some((read, recipe))
    }
}

impl Model {
    fn read(byte: u8, more: u8) -> Self {
        let distance = usize::from(byte / 8);
        match byte % 8 {
            0..2 => Self::Nothing,
            2 => Self::Any(distance << 8 | usize::from(more)),
            3 => Self::Coming(distance % 4),
            4 => Self::Coming(distance * 2),
            5 | 6 => Self::Recent(distance % 6),
            _ => Self::Recent(distance),
        }
    }
}

impl Senders {
    fn read(byte: u8) -> Self {
        match byte {
            ..96 => Self::One(byte),
            96..240 => Self::All,
            _ => Self::Stranger,
        }
    }
}
