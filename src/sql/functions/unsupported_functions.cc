#include "sql/functions/unsupported_functions.h"

#include <fmt/core.h>

namespace walshift::sql {
namespace {

// From the chapter "Functions and Operators" of PostgreSQL 18's manual, followed by the range
// constructors and the functions of large objects. Spaces enclose each name.
constexpr std::string_view kUnsupportedFunctionNames =
    " abbrev aclexplode acosd acosh any_value area array_reverse array_sample "
    "array_shuffle array_sort array_to_tsvector asind asinh atan2d atand atanh bit_count "
    "bound_box box brin_desummarize_range brin_summarize_new_values brin_summarize_range "
    "casefold center circle convert corr cosd cosh cot cotd covar_pop covar_samp crc32 "
    "crc32c current_query cursor_to_xml cursor_to_xmlschema database_to_xml "
    "database_to_xml_and_xmlschema database_to_xmlschema date_add date_subtract diagonal diameter "
    "erf erfc factorial gamma get_current_ts_config gin_clean_pending_list "
    "has_any_column_privilege has_column_privilege has_foreign_data_wrapper_privilege "
    "has_language_privilege has_largeobject_privilege "
    "has_parameter_privilege has_server_privilege has_tablespace_privilege has_type_privilege "
    "height hostmask icu_unicode_version inet_client_addr inet_client_port inet_merge "
    "inet_same_family inet_server_addr inet_server_port isclosed isempty isopen json_agg_strict "
    "json_object json_object_agg_strict json_object_agg_unique json_object_agg_unique_strict "
    "json_strip_nulls "
    "json_to_tsvector jsonb_agg_strict jsonb_object jsonb_object_agg_strict "
    "jsonb_object_agg_unique jsonb_object_agg_unique_strict jsonb_path_exists "
    "jsonb_path_exists_tz jsonb_path_match jsonb_path_match_tz jsonb_path_query "
    "jsonb_path_query_array jsonb_path_query_array_tz jsonb_path_query_first "
    "jsonb_path_query_first_tz jsonb_path_query_tz "
    "jsonb_populate_record_valid jsonb_set_lax "
    "jsonb_to_tsvector lgamma line lower_inc lower_inf lseg macaddr8_set7bit "
    "makeaclitem min_scale mode multirange mxid_age netmask normalize npoints "
    "numnode parse_ident path pclose percentile_cont percentile_disc pg_available_wal_summaries "
    "pg_backup_start pg_backup_stop pg_basetype pg_char_to_encoding "
    "pg_clear_attribute_stats pg_clear_relation_stats pg_client_encoding "
    "pg_collation_actual_version pg_column_compression pg_column_size "
    "pg_column_toast_chunk_id pg_conf_load_time pg_control_init "
    "pg_control_recovery pg_conversion_is_visible pg_create_restore_point "
    "pg_current_logfile pg_current_xact_id_if_assigned "
    "pg_database_collation_actual_version pg_describe_object pg_event_trigger_ddl_commands "
    "pg_event_trigger_dropped_objects pg_event_trigger_table_rewrite_oid "
    "pg_event_trigger_table_rewrite_reason pg_filenode_relation pg_get_acl "
    "pg_get_catalog_foreign_keys pg_get_loaded_modules "
    "pg_get_multixact_members pg_get_object_address "
    "pg_get_ruledef pg_get_statisticsobjdef pg_get_wal_replay_pause_state "
    "pg_get_wal_resource_managers pg_get_wal_summarizer_state pg_identify_object "
    "pg_identify_object_as_address pg_import_system_collations pg_index_column_has_property "
    "pg_index_has_property pg_indexam_has_property pg_input_error_info pg_input_is_valid "
    "pg_jit_available pg_last_committed_xact "
    "pg_log_backend_memory_contexts "
    "pg_ls_archive_statusdir pg_ls_dir pg_ls_logdir pg_ls_logicalmapdir "
    "pg_ls_logicalsnapdir pg_ls_replslotdir pg_ls_summariesdir pg_ls_tmpdir "
    "pg_mcv_list_items pg_my_temp_schema pg_numa_available "
    "pg_opclass_is_visible pg_operator_is_visible pg_opfamily_is_visible "
    "pg_read_binary_file pg_read_file pg_relation_filenode pg_relation_filepath "
    "pg_replication_origin_advance pg_replication_origin_progress "
    "pg_replication_origin_session_progress "
    "pg_replication_origin_xact_reset pg_replication_origin_xact_setup pg_restore_attribute_stats "
    "pg_restore_relation_stats pg_rotate_logfile pg_safe_snapshot_blocking_pids "
    "pg_settings_get_flags pg_sleep_for pg_sleep_until "
    "pg_split_walfile_name pg_stat_file "
    "pg_statistics_obj_is_visible pg_switch_wal pg_tablespace_databases pg_tablespace_location "
    "pg_tablespace_size pg_ts_config_is_visible pg_ts_dict_is_visible "
    "pg_ts_parser_is_visible pg_ts_template_is_visible pg_wal_replay_pause "
    "pg_wal_replay_resume pg_wal_summary_contents pg_walfile_name pg_walfile_name_offset "
    "pg_xact_commit_timestamp pg_xact_commit_timestamp_origin pg_xact_status phraseto_tsquery "
    "plainto_tsquery point polygon popen query_to_xml query_to_xml_and_xmlschema "
    "query_to_xmlschema querytree radius random_normal range_agg range_intersect_agg range_merge "
    "regexp_instr regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx "
    "regr_sxy regr_syy row_security_active schema_to_xml schema_to_xml_and_xmlschema "
    "schema_to_xmlschema setseed setweight sind sinh slope "
    "strip suppress_redundant_updates_trigger system_user table_to_xml table_to_xml_and_xmlschema "
    "table_to_xmlschema tand tanh timeofday to_ascii to_bin to_number to_oct to_regcollation "
    "to_regoper to_regoperator to_regrole to_regtypemod to_tsquery "
    "to_tsvector ts_debug ts_delete ts_filter ts_headline ts_lexize ts_parse ts_rank ts_rank_cd "
    "ts_rewrite ts_stat ts_token_type tsquery_phrase tsvector_to_array tsvector_update_trigger "
    "tsvector_update_trigger_column txid_current_if_assigned "
    "txid_status "
    "unicode_assigned unicode_version unistr upper_inc upper_inf uuid_extract_timestamp "
    "uuid_extract_version uuidv4 uuidv7 websearch_to_tsquery width width_bucket "
    "xml_is_well_formed xml_is_well_formed_content xml_is_well_formed_document xmlagg xmlcomment "
    "xmlexists xmltext xpath xpath_exists "
    "daterange int4range int8range numrange tsrange tstzrange "
    "lo_creat lo_create lo_export lo_from_bytea lo_get lo_import lo_open lo_put lo_unlink ";

}  // namespace

bool is_unsupported_function(std::string_view name) {
  return kUnsupportedFunctionNames.find(fmt::format(" {} ", name)) != std::string_view::npos;
}

}  // namespace walshift::sql
