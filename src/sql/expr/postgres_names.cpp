#include "sql/expr/postgres_names.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace tideline::sql {
namespace {

constexpr std::string_view kNames =
    " abbrev acos acosd acosh age any_value area armor ascii asin asind asinh atan atan2 atan2d atand"
    " atanh bit_and bit_count bit_length bit_or bit_xor casefold cbrt chr convert convert_from convert_to"
    " corr cos cosd cosh cot cotd covar_pop covar_samp crc32 crc32c crypt cume_dist current_query date_add"
    " date_bin date_part date_subtract datemultirange daterange degrees dense_rank digest div"
    " erf erfc exp factorial first_value format gamma gcd gen_salt get_bit get_byte"
    " get_current_ts_config getdatabaseencoding grouping hmac host"
    " icu_unicode_version int4multirange int4range int8multirange int8range is_normalized isfinite"
    " justify_days justify_hours justify_interval lag last_value lcm lead lgamma like ln log log10 loread"
    " lowrite makeaclitem min_scale mode normalize notlike nth_value ntile num_nonnulls num_nulls"
    " nummultirange numrange overlaps overlay parse_ident percent_rank percentile_cont percentile_disc"
    " phraseto_tsquery pi plainto_tsquery point quote_nullable radians random_normal rank"
    " reverse row_number row_to_json scale set_bit set_byte setseed sha224 sha384"
    " sha512 similar_to_escape sin sind sinh sqrt stddev stddev_pop stddev_samp"
    " string_to_array string_to_table system_user tan tand tanh timeofday translate trim_array trim_scale"
    " tsmultirange tsrange tstzmultirange tstzrange unicode_assigned unicode_version unistr"
    " uuid_extract_timestamp uuid_extract_version var_pop var_samp variance websearch_to_tsquery"
    " width_bucket xpath @ |/ ||/ << >> #- && ?| ?& @? @@ ^@ <-> ~<~ ~<=~ ~>~ ~>=~ ";

constexpr auto kPrefixes = std::to_array<std::string_view>(
    {"array_", "database_to_xml", "query_to_xml", "schema_to_xml", "has_", "inet_", "json", "lo_", "make_",
     "pg_", "pgp_", "range_", "regexp_", "regr_", "to_", "ts_", "txid_", "xml",
     // Those behind operators and types.
     "int2", "int4", "int8", "float4", "float8", "numeric_", "booleq", "boolne", "bpchar", "btint", "bytea",
     "date_", "interval_", "textcat", "texteq", "textlen", "textlike", "textne", "timestamp_", "timestamptz_",
     "hash"});

}  // namespace

bool postgres_has_function(std::string_view name) {
  return kNames.contains(fmt::format(" {} ", name)) ||
         std::ranges::any_of(kPrefixes, [name](std::string_view prefix) { return name.starts_with(prefix); });
}

}  // namespace tideline::sql
