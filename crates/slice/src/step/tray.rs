//! Packets that have their routes, on their way to another thread. It *files* them: it adds them to their shards' lists.

use std::ops::Range;
use std::sync::Arc;

use crosstap_packet::{Row, prefetch_far, prefetch_to_write};

use super::columns::{RowContents, extend, lines};
use super::group::{GROUP_PACKETS, PacketGroup, Route, places};
use super::lists::{Lists, StepLists};
use super::packets::GroupSource;
use crate::rows::DirectionOpening;

/// Openings and extras, and the places for them, are fetched this far ahead.
const PREFETCH_ITEMS: usize = 32;

#[derive(Default)]
pub struct Tray {
    excerpts: Vec<Excerpt>,
    /// One for each packet of the excerpts.
    routes: Vec<Route>,
    /// Each with its shard.
    openings: Vec<(DirectionOpening, u16)>,
    /// The packets that came in no parcel.
    own: RowContents,
}

struct Excerpt {
    /// `None` for the tray's own.
    contents: Option<Arc<RowContents>>,
    places: Range<usize>,
    /// What is added to their times.
    delay: u32,
}

impl Tray {
    #[inline(always)]
    pub fn packets(&self) -> usize {
        self.routes.len()
    }

    #[inline(always)]
    pub fn add(&mut self, packets: GroupSource, group: &PacketGroup, with_extras: u64) {
        let (contents, first, delay) = match packets {
            GroupSource::Lent(lent) => (Some(lent.contents), lent.first, lent.delay),
            GroupSource::Parsed(packets) => {
                self.own.add(&packets[..group.len], with_extras);
                (None, self.own.rows.len() - group.len, 0)
            }
        };
        let goes_on = |last: &Excerpt| {
            (last.contents.as_ref().map(Arc::as_ptr), last.places.end, last.delay)
                == (contents.map(Arc::as_ptr), first, delay)
        };
        match self.excerpts.last_mut() {
            _ if group.len == 0 => return,
            Some(last) if goes_on(last) => last.places.end += group.len,
            _ => self.excerpts.push(Excerpt {
                contents: contents.cloned(),
                places: first..first + group.len,
                delay,
            }),
        }
        extend(&mut self.routes, group.routes[..group.len].iter().copied());
        for at in places(group.with_openings) {
            let opening = self.openings.push_mut((group.openings[at], group.routes[at].shard));
            prefetch_to_write(std::ptr::from_ref(opening).wrapping_add(PREFETCH_ITEMS));
        }
    }

    /// Empties it. `extras_shards` is working memory.
    #[inline(always)]
    pub fn file(&mut self, lists: &mut StepLists, extras_shards: &mut Vec<u16>) {
        let mut routes = &self.routes[..];
        for Excerpt { contents, places, delay } in self.excerpts.drain(..) {
            let contents = contents.as_deref().unwrap_or(&self.own);
            let rows = &contents.rows[places];
            let extras = &contents.extras[rows[0].0[Row::NUMBER] as usize..];
            extras_shards.resize(extras_shards.len().max(rows.len()), 0);
            let (mut list, shards, mut count) = (lists.rows.appender(), &mut extras_shards[..], 0);
            for (some, first) in rows.chunks(GROUP_PACKETS).zip((0..).step_by(GROUP_PACKETS)) {
                let (next, beyond) = (first + some.len(), first + 2 * GROUP_PACKETS);
                lines(rows, next, GROUP_PACKETS).for_each(prefetch_far);
                lines(routes, beyond, GROUP_PACKETS).for_each(prefetch_far);
                routes[next..].iter().take(some.len()).for_each(|route| list.expect(route.shard));
                for (row, route) in some.iter().zip(&routes[first..]) {
                    let logged = list.append(route.shard, row);
                    (logged.0[Row::CLOCK], logged.0[Row::NUMBER]) =
                        (row.0[Row::CLOCK] + delay, route.opening);
                    shards[count] = route.shard;
                    count += usize::from(row.has(Row::EXTRA));
                }
            }
            append_all(&mut lists.extras, extras.iter().zip(shards[..count].iter().copied()));
            routes = &routes[rows.len()..];
        }
        append_all(&mut lists.openings, self.openings.iter().map(|(opening, shard)| (opening, *shard)));
        self.routes.clear();
        self.openings.clear();
        self.own.clear();
    }
}

#[inline(always)]
fn append_all<'a, T: Copy + 'a, const CHUNK: usize>(
    lists: &mut Lists<T, CHUNK>,
    items: impl Iterator<Item = (&'a T, u16)> + Clone,
) {
    let (mut lists, mut later, mut ahead) = (lists.appender(), items.clone(), PREFETCH_ITEMS);
    for (item, shard) in items {
        for (item, shard) in later.by_ref().take(std::mem::replace(&mut ahead, 1)) {
            prefetch_far(item);
            lists.expect(shard);
        }
        lists.append(shard, item);
    }
}
