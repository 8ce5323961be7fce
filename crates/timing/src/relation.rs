//! Assertions about durations at compile time, where their operators cannot be called.

/// Asserts a comparison such as `2 * HEARTBEAT + SECOND < TIMEOUT`, in which every name is a [`crate::Micros`].
#[macro_export]
macro_rules! relation {
    (@numbers [$($done:tt)*]) => { $($done)* };
    (@numbers [$($done:tt)*] , $why:literal $(,)?) => { assert!($($done)*, $why) };
    (@numbers [$($done:tt)*] $name:ident $($rest:tt)*) => {
        $crate::relation!(@numbers [$($done)* $name.as_micros()] $($rest)*)
    };
    (@numbers [$($done:tt)*] ($($inner:tt)*) $($rest:tt)*) => {
        $crate::relation!(@numbers [$($done)* $crate::relation!(@numbers [] $($inner)*)] $($rest)*)
    };
    (@numbers [$($done:tt)*] $other:tt $($rest:tt)*) => {
        $crate::relation!(@numbers [$($done)* $other] $($rest)*)
    };
    ($($comparison_and_reason:tt)*) => { $crate::relation!(@numbers [] $($comparison_and_reason)*) };
}
