// The catalogs and functions for the kinds of objects that users cannot create in Walshift, such
// as foreign tables. Tools query them regardless.
#include "sql/functions/registry.h"
#include "sql/system/relation_builder.h"

namespace walshift::sql::system {
namespace {

using namespace types;

void add_absent_object_functions(FunctionRegistry& registry) {
  const auto return_null = [](const FunctionCall&) { return Value(); };
  registry.add_scalar("pg_get_statisticsobjdef_columns", {kOid}, kText, return_null);
  registry.add_scalar("pg_is_other_temp_schema", {kOid}, kBool,
                      [](const FunctionCall&) { return Value::from_bool(false); });
}

}  // namespace

void add_absent_catalogs(VirtualTableRegistry& tables, FunctionRegistry& functions) {
  add_absent_object_functions(functions);
  add_relations(
      tables, "pg_catalog",
      {
          {"pg_amop", 2602, "oid:oid amopfamily:oid"},
          {"pg_amproc", 2603, "oid:oid amprocfamily:oid"},
          {"pg_conversion", 2607, "oid:oid conname:name connamespace:oid conowner:oid"},
          {"pg_event_trigger", 3466,
           "oid:oid evtname:name evtevent:name evtowner:oid evtfoid:oid evtenabled:char "
           "evttags:_text"},
          {"pg_foreign_data_wrapper", 2328,
           "oid:oid fdwname:name fdwowner:oid fdwhandler:oid fdwvalidator:oid fdwacl:_text "
           "fdwoptions:_text"},
          {"pg_foreign_server", 1417,
           "oid:oid srvname:name srvowner:oid srvfdw:oid srvtype:text srvversion:text srvacl:_text "
           "srvoptions:_text"},
          {"pg_foreign_table", 3118, "ftrelid:oid ftserver:oid ftoptions:_text"},
          {"pg_init_privs", 3394,
           "objoid:oid classoid:oid objsubid:int4 privtype:char initprivs:_text"},
          {"pg_largeobject_metadata", 2995, "oid:oid lomowner:oid lomacl:_text"},
          {"pg_matviews", kInvalidOid,
           "schemaname:name matviewname:name matviewowner:name tablespace:name hasindexes:bool "
           "ispopulated:bool definition:text"},
          {"pg_operator", 2617,
           "oid:oid oprname:name oprnamespace:oid oprowner:oid oprkind:char oprleft:oid "
           "oprright:oid oprresult:oid oprcode:regproc"},
          {"pg_opfamily", 2753, "oid:oid opfmethod:oid opfname:name opfnamespace:oid opfowner:oid"},
          {"pg_parameter_acl", 6243, "oid:oid parname:text paracl:_text"},
          {"pg_policies", kInvalidOid,
           "schemaname:name tablename:name policyname:name permissive:text roles:_name cmd:text "
           "qual:text with_check:text"},
          {"pg_policy", 3256,
           "oid:oid polname:name polrelid:oid polcmd:char polpermissive:bool polroles:_oid "
           "polqual:pg_node_tree polwithcheck:pg_node_tree"},
          {"pg_range", 3541, "rngtypid:oid rngsubtype:oid rngmultitypid:oid rngcollation:oid"},
          {"pg_seclabel", 3596, "objoid:oid classoid:oid objsubid:int4 provider:text label:text"},
          {"pg_seclabels", kInvalidOid,
           "objoid:oid classoid:oid objsubid:int4 objtype:text objnamespace:oid objname:text "
           "provider:text label:text"},
          {"pg_shseclabel", 3592, "objoid:oid classoid:oid provider:text label:text"},
          {"pg_statistic_ext", 3381,
           "oid:oid stxrelid:oid stxname:name stxnamespace:oid stxowner:oid stxkeys:int2vector "
           "stxstattarget:int2 stxkind:_char stxexprs:pg_node_tree"},
          {"pg_transform", 3576,
           "oid:oid trftype:oid trflang:oid trffromsql:regproc trftosql:regproc"},
          {"pg_ts_config", 3602,
           "oid:oid cfgname:name cfgnamespace:oid cfgowner:oid cfgparser:oid"},
          {"pg_ts_dict", 3600,
           "oid:oid dictname:name dictnamespace:oid dictowner:oid dicttemplate:oid "
           "dictinitoption:text"},
          {"pg_ts_parser", 3601,
           "oid:oid prsname:name prsnamespace:oid prsstart:regproc prstoken:regproc prsend:regproc "
           "prsheadline:regproc prslextype:regproc"},
          {"pg_ts_template", 3764,
           "oid:oid tmplname:name tmplnamespace:oid tmplinit:regproc tmpllexize:regproc"},
      });
}

}  // namespace walshift::sql::system
