//! Loops that the compiler must unroll.

/// Repeats `$body` for each `$at` below `$count`, without a loop. The compiler then works out whatever the body reads
/// from a constant table.
macro_rules! unrolled {
    (for $at:ident in 0..$count:tt $body:block) => {
        unrolled!($at, $count, $body, 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15)
    };
    ($at:ident, $count:tt, $body:block, $($each:literal)*) => {{
        const { assert!($count <= 16) };
        $(#[allow(unused_assignments)] if const { $each < $count } {
            let $at: usize = const { $each % $count };
            $body
        })*
    }};
}

/// Calls `each` for the places below `len`. It is quickest for a whole group's.
#[inline(always)]
pub fn for_each_place(len: usize, mut each: impl FnMut(usize)) {
    const USUAL: usize = u64::BITS as usize;
    const AT_ONCE: usize = 8;
    if len != USUAL {
        for at in 0..len {
            each(at);
        }
        return;
    }
    for round in 0..USUAL / AT_ONCE {
        unrolled!(for at in 0..AT_ONCE {
            each(AT_ONCE * round + at);
        });
    }
}
