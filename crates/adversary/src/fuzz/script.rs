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
}

#[derive(Clone, Copy)]
pub enum Senders {
    One(u8),
    /// The same from each, which makes quorums.
    All,
    AllBut(u8),
    /// One, whose signatures are left false.
    Forging(u8),
}

pub enum Move {
    Play(usize),
    Lose(usize),
    /// The next message on the tape arrives changed.
    Bend,
    Tell(Model, Senders),
    /// The same over and over with some number moving, which fills whatever is kept by that number.
    Barrage(Model, u8),
    Wait {
        quarter_deltas: i8,
    },
    WaitForAlarms(u8),
    Sample,
    Want,
    Order,
    /// With a bit flipped in one saved value, if there are so many.
    Restart {
        damaged: u8,
        at: u8,
    },
}

impl Move {
    pub fn read(line: &[u8]) -> Option<(Self, &[u8])> {
        let (&[kind, first, second], recipe) = line.split_first_chunk()?;
        let read = match kind % 32 {
            0..4 => Self::Play(usize::from(first % 32) + 1),
            4 => Self::Lose(usize::from(first % 8) + 1),
            5..9 => Self::Bend,
            9..23 => Self::Tell(Model::read(first), Senders::read(second)),
            23 => Self::Barrage(Model::read(first), second),
            24..26 => Self::Wait { quarter_deltas: first as i8 },
            26..28 => Self::WaitForAlarms(first % 16 + 1),
            28 => Self::Sample,
            29 => Self::Want,
            30 => Self::Order,
            _ => Self::Restart { damaged: first % 32, at: second },
        };
        Some((read, recipe))
    }
}

impl Model {
    fn read(byte: u8) -> Self {
        let distance = usize::from(byte / 8);
        match byte % 8 {
            0..3 => Self::Nothing,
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
            ..112 => Self::One(byte),
            112..208 => Self::All,
            208..240 => Self::AllBut(byte),
            _ => Self::Forging(byte),
        }
    }
}
