//! Makes a value of any type out of a fuzzer's bytes, with numbers that mean something.
//!
//! Random bytes almost never name the open epoch, a real seat or a point on the curve. This
//! deserializer mostly does, going by the name of the field, and otherwise picks neighbours and
//! extremes. Given the encoding of a real value it copies that, but for a field or two. It knows no
//! type of the protocol, so a new message is covered from the day it is added.

use std::mem;

use basin_protocol::consensus::round_at;
use basin_protocol::log::Record;
use basin_protocol::roster::KnownRoster;
use basin_protocol::statement::{Digest, encode};
use basin_reading::{Epoch, Page};
use serde::Serialize;
use serde::de::value::{Error, SeqDeserializer};
use serde::de::{DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, Error as _};
use serde::de::{IntoDeserializer, MapAccess, SeqAccess, VariantAccess, Visitor};

/// More fields than any value has.
const NEVER: usize = usize::MAX / 2;

/// What makes a number apt.
#[derive(Clone, Copy)]
pub struct Scene<'a> {
    pub roster: &'a KnownRoster,
    pub head: Option<&'a Record>,
    pub epoch: Epoch,
    pub now_ms: u64,
    /// Counts from 1 where a recipe is used over and over. The changed fields then differ each time.
    pub round: u64,
}

impl Scene<'_> {
    /// A value like the one that `model` encodes. Whatever `model` lacks is invented.
    pub fn make<T: DeserializeOwned>(self, model: &[u8], recipe: &[u8]) -> Option<T> {
        let oracle = |recipe| Oracle {
            scene: self,
            recipe,
            model,
            fields: 0,
            to_copy: NEVER,
            moved: None,
            field: "",
            position: 0,
        };
        // The first pass changes nothing, and counts the fields.
        let (mut counter, mut editor) = (oracle(recipe.get(2..).unwrap_or(&[])), oracle(recipe));
        T::deserialize(&mut counter).ok()?;
        editor.fields = NEVER - counter.to_copy;
        editor.choose_edit();
        T::deserialize(&mut editor).ok()
    }

    /// The same, encoded again.
    pub fn vary<T>(self, model: &[u8], recipe: &[u8]) -> Option<Vec<u8>>
    where
        T: DeserializeOwned + Serialize,
    {
        self.make::<T>(model, recipe).as_ref().map(encode)
    }
}

struct Oracle<'a> {
    scene: Scene<'a>,
    /// The fuzzer's choices. After the last, each is the most apt.
    recipe: &'a [u8],
    model: &'a [u8],
    fields: usize,
    /// So many more fields are left alone before one is changed.
    to_copy: usize,
    /// A number that was changed, and is changed alike wherever it comes again.
    moved: Option<(u64, u64)>,
    field: &'static str,
    /// In the innermost list, which is the seat that an honest list has there.
    position: u8,
}

impl Oracle<'_> {
    fn byte(&mut self) -> u8 {
        self.recipe.split_off_first().copied().unwrap_or(0)
    }

    fn pick<T: Copy>(&mut self, among: &[T]) -> T {
        among[usize::from(self.byte()) % among.len()]
    }

    /// Any field, and now and then none.
    fn choose_edit(&mut self) {
        let is_over = self.recipe.is_empty();
        let choice = usize::from(u16::from_le_bytes([self.byte(), self.byte()]));
        self.to_copy = if is_over { NEVER } else { choice % (self.fields + 1) };
    }

    /// The next field: the model's, or else the `apt` one. If its turn has come, it is varied.
    fn next<T: DeserializeOwned>(&mut self, apt: T, vary: impl FnOnce(&mut Self, T) -> T) -> T {
        let (value, rest) = postcard::take_from_bytes(self.model).unwrap_or((apt, &[]));
        self.model = rest;
        if let Some(fewer) = self.to_copy.checked_sub(1) {
            self.to_copy = fewer;
            return value;
        }
        let varied = vary(self, value);
        self.to_copy = NEVER;
        // Each further change makes it likelier that the whole is refused at once.
        if self.byte() >= 160 {
            self.choose_edit();
            self.to_copy /= 2;
        }
        varied
    }

    fn apt_number(&self) -> u64 {
        let Scene { roster, head, epoch, now_ms, .. } = self.scene;
        let state = head.map(|head| &head.state);
        match self.field {
            "generation" | "set" => roster.generation,
            "attempt" => 0,
            "round" | "time_ms" => round_at(roster, now_ms),
            "slot" | "next_slot" => head.map_or(0, |head| head.entry.slot.wrapping_add(1)),
            "plan" => state.and_then(|it| it.plan).map_or(0, |(id, _)| id.slot),
            "sharing" => state.and_then(|it| it.sharings.last()).map_or(0, |it| it.id.slot),
            "last_epoch" => {
                state.and_then(|it| it.first_unpaged()).unwrap_or(0).wrapping_add(Page::EPOCHS - 1)
            }
            "holders" => roster.stations.len() as u64,
            "Seats" => u64::MAX >> (64 - roster.quorum().honest_alone()),
            "delta_ms" => roster.delta_ms(),
            field if field.ends_with("_ms") => now_ms,
            _ => epoch,
        }
    }

    fn number(&mut self) -> u64 {
        let number = self.next(self.apt_number(), |it, was| {
            let number = it.vary_number(was);
            it.moved = (it.byte() % 4 > 0).then_some((was, number));
            number
        });
        self.moved.filter(|(was, _)| *was == number).map_or(number, |(_, moved)| moved)
    }

    fn vary_number(&mut self, number: u64) -> u64 {
        let round = self.scene.round;
        if round > 0 && self.byte() < 224 {
            return self.pick(&[number.wrapping_sub(round), number.wrapping_add(round), round]);
        }
        let near = [1, -1, 1, -1, 2, -2, -72, 4095].map(|by| number.wrapping_add_signed(by));
        let apt = [self.apt_number(); 3];
        let last_epoch = self.scene.roster.schedule.epoch_at(u64::MAX);
        let far = [0, 1, u64::MAX, u64::MAX, u64::MAX - 1, u64::MAX - 72, last_epoch, 1 << 63];
        self.pick(&[&near[..], &apt, &far].concat())
    }

    fn vary_level(&mut self, level_mm: i32) -> i32 {
        let by_mm = self.pick(&[1, -1, 40, -40, 501, -501, 1000]) + self.scene.round as i32;
        let near = level_mm.wrapping_add(by_mm);
        self.pick(&[near, near, near, near, 0, i32::MIN, i32::MAX])
    }

    /// The stations' keys are also points of prime order.
    fn point(&self, index: u8) -> [u8; 32] {
        let stations = &self.scene.roster.stations;
        stations[usize::from(index) % stations.len()].key.0
    }

    fn vary_word(&mut self, mut word: [u8; 32]) -> [u8; 32] {
        let index = self.byte();
        word[usize::from(index % 32)] ^= 1;
        let (point, fresh) = (self.point(index), Digest::of("fresh", &self.scene.round).0);
        self.pick(&[word, point, point, fresh, [0; 32], [1; 32], [0xff; 32]])
    }

    /// A list that keeps the model's place in what follows, if it differs by one element or is longer.
    fn list(&mut self) -> Run<'_, Self> {
        let modelled = postcard::take_from_bytes(self.model).map_or(0, |(len, _)| len);
        let vary = |it: &mut Self, len: usize| {
            it.pick(&[len.saturating_sub(1), len.saturating_add(1), 0, 1, 2, 4, 5, 9, 65])
        };
        let apt = self.scene.roster.quorum().honest_alone();
        let len = self.next(apt, vary).min(self.model.len() + 65);
        Run { oracle: self, fields: &[], done: 0, len, modelled: Some(modelled) }
    }

    fn fields(&mut self, fields: &'static [&'static str], len: usize) -> Run<'_, Self> {
        Run { oracle: self, fields, done: 0, len, modelled: None }
    }
}

/// The fields of a structure, or the elements of a list.
struct Run<'o, O> {
    oracle: &'o mut O,
    fields: &'static [&'static str],
    done: usize,
    len: usize,
    /// For a list: how many elements the model has.
    modelled: Option<usize>,
}

macro_rules! draw {
    ($($method:ident => $visit:ident, |$oracle:ident| $apt:expr, $vary:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            let $oracle = self;
            visitor.$visit($oracle.next($apt, $vary))
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Oracle<'_> {
    type Error = Error;

    draw! {
        deserialize_bool => visit_bool, |it| true, |_, truth| !truth;
        deserialize_u8 => visit_u8, |it| if it.field == "turn" { 1 } else { it.position }, |it, byte| {
            it.pick(&[byte ^ 1, byte.wrapping_add(1), it.scene.round as u8, 0, 1, 2, 3, 4, 64, 255])
        };
        deserialize_u16 => visit_u16, |it| 1, |it, _| it.pick(&[0, 2, 100, u16::MAX]);
        deserialize_u32 => visit_u32, |it| 0, |it, was| it.vary_number(was.into()) as u32;
        deserialize_i32 => visit_i32, |it| 3400, Oracle::vary_level;
        // A report's level, with its scale in the higher bits.
        deserialize_i128 => visit_i128, |it| 3400, |it, was: i128| {
            i128::from(it.vary_level(was as i32)) + it.pick(&[0, 0, 0, 1 << i32::BITS])
        };
        deserialize_string => visit_string, |it| "r01-s01".to_owned(), |it, _| {
            it.pick(&["r01-s02", "r01-s09", "w1", "x:1", "", "a b\n"]).to_owned()
        };
    }

    fn deserialize_u64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u64(self.number())
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.next(true, |_, is_some| !is_some) {
            visitor.visit_some(self)
        } else {
            visitor.visit_none()
        }
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.list())
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_map(self.list())
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        if len != size_of::<[u8; 32]>() {
            return visitor.visit_seq(self.fields(&[], len));
        }
        // A change to a signature would only be signed over.
        self.to_copy = self.to_copy.saturating_add((self.field == "Signature").into());
        let word = self.next(self.point(self.position), Oracle::vary_word);
        visitor.visit_seq(SeqDeserializer::new(word.into_iter()))
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.field = name;
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.field = name;
        visitor.visit_seq(self.fields(&[], len))
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.fields(fields, fields.len()))
    }

    /// Another variant reads on in the model, which turns a prevote into a precommit of the same slots.
    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let index = match self.model {
            [] => self.byte(),
            _ => self.next(0, |it, index: u8| index.wrapping_add(it.byte())),
        };
        let index = usize::from(index) % variants.len();
        self.field = variants[index];
        visitor.visit_enum(Variant(self, index as u32))
    }

    fn deserialize_any<V: Visitor<'de>>(self, _visitor: V) -> Result<V::Value, Error> {
        Err(Error::custom("no message holds such a value"))
    }

    serde::forward_to_deserialize_any! {
        i8 i16 i64 f32 f64 char str bytes byte_buf unit unit_struct identifier ignored_any
    }

    fn is_human_readable(&self) -> bool {
        false
    }
}

impl<'de> SeqAccess<'de> for Run<'_, Oracle<'_>> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(
        &mut self,
        seed: T,
    ) -> Result<Option<T::Value>, Error> {
        let (index, oracle) = (self.done, &mut *self.oracle);
        let is_modelled = self.modelled.is_none_or(|modelled| index < modelled);
        if index == self.len && !(is_modelled && self.modelled.is_some()) {
            return Ok(None);
        }
        self.done += 1;
        oracle.field = self.fields.get(index).unwrap_or(&oracle.field);
        oracle.position = self.modelled.map_or(oracle.position, |_| index as u8);
        let set_aside = (!is_modelled).then(|| mem::take(&mut oracle.model));
        let element = seed.deserialize(&mut *oracle)?;
        oracle.model = set_aside.unwrap_or(oracle.model);
        Ok((index < self.len).then_some(element))
    }
}

impl<'de> MapAccess<'de> for Run<'_, Oracle<'_>> {
    type Error = Error;

    fn next_key_seed<K: DeserializeSeed<'de>>(
        &mut self,
        seed: K,
    ) -> Result<Option<K::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<V: DeserializeSeed<'de>>(&mut self, seed: V) -> Result<V::Value, Error> {
        seed.deserialize(&mut *self.oracle)
    }
}

struct Variant<'o, 'a>(&'o mut Oracle<'a>, u32);

impl<'de> EnumAccess<'de> for Variant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<V: DeserializeSeed<'de>>(self, seed: V) -> Result<(V::Value, Self), Error> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, len: usize, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_seq(self.0.fields(&[], len))
    }

    fn struct_variant<V: Visitor<'de>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        visitor.visit_seq(self.0.fields(fields, fields.len()))
    }
}

#[cfg(test)]
mod tests {
    use basin_protocol::roster::Rosters;
    use basin_protocol::wire::Message;

    use super::*;
    use crate::fuzz::tape;

    #[test]
    fn a_model_is_copied_whole_or_with_one_field_changed() {
        let rosters = Rosters::new(tape::STAGE.charter.clone(), 0);
        let scene =
            Scene { roster: rosters.newest(), head: None, epoch: 9, now_ms: 45_000, round: 0 };
        for bytes in tape::messages() {
            assert_eq!(scene.make::<Message>(&bytes, &[]).unwrap().encode(), bytes);
        }
        let model = encode(&(5u64, vec![7u64, 8], 5u64));
        let made = |recipe| scene.make::<(u64, Vec<u64>, u64)>(&model, recipe).unwrap();
        assert_eq!(made(&[0, 0, 0, 0]), (6, vec![7, 8], 5));
        assert_eq!(made(&[0, 0, 0, 1]), (6, vec![7, 8], 6));
        assert_eq!(made(&[1, 0, 0]), (5, vec![7], 5));
        assert_eq!(made(&[1, 0, 1]), (5, vec![7, 8, scene.epoch], 5));
    }
}
