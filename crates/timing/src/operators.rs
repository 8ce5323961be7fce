//! Short ways to give the time types their arithmetic.

/// Implements a binary operator as the closure's expression.
macro_rules! operator {
    ($trait:ident::$method:ident($left:ty, $right:ty) -> $output:ty, |$a:ident, $b:ident| $value:expr) => {
        impl $trait<$right> for $left {
            type Output = $output;

            #[inline]
            fn $method(self, $b: $right) -> $output {
                let $a = self;
                $value
            }
        }
    };
}

/// Implements `+=` and `-=` from `+` and `-`.
macro_rules! assigning {
    ($left:ty, $right:ty) => {
        impl AddAssign<$right> for $left {
            #[inline]
            fn add_assign(&mut self, other: $right) {
                *self = *self + other;
            }
        }

        impl SubAssign<$right> for $left {
            #[inline]
            fn sub_assign(&mut self, other: $right) {
                *self = *self - other;
            }
        }
    };
}
